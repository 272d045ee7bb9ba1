# Journal

Each file records one design decision or series of runs: the problem, the options, their numbers and what failed. An entry describes the code of its
time, and a later one may replace its design. The [manual](../README.md#documentation) describes the present.

## Bugs

- [One file per bug](bugs/README.md)
- [Leads and weak checks](leads.md)
- [What the fixes of 0.4.0 cost](fix-costs.md)
- [The changes of 0.2.0 to 0.4.0 in full](release-details.md)

## Payments

- [The saga engine](saga-engine.md)
- [State machine: tables, snapshots and apply cost](state-machine.md)
- [The receiving bank's decision](payee-approval.md)
- [Relays between owners and banks](relays.md)
- [The backlog of notices](notice-backlog.md)
- [Transfer groups](transfer-groups.md)
- [The cost of a group's leg](group-tables.md)
- [Settlement windows](settlement-windows.md)
- [Net debit caps](net-debit-caps.md)
- [Recalls](recalls.md)
- [Transaction ids](transaction-ids.md)
- [Aliases](aliases.md)
- [Transfer fields, refunded amounts and hold notices](transfer-fields.md)
- [The operator's and the participant's controls](account-controls.md)
- [Positions, account lists, versions and usage](accounts-and-positions.md)
- [What still grew with participants and holds](participants-and-hold-lists.md)
- [Registering thousands of banks](bulk-settings.md)
- [Pulling: the settings, the route and the client](pulling-clients.md)
- [Delayed updates](delayed-updates.md)

## API and clients

- [HTTP gateway](gateway.md)
- [The ISO 20022 codec](iso20022-codec.md)
- [ISO 20022 routes](iso20022-routes.md)
- [What ISO 20022, windows and caps cost in `scheme`](iso20022-costs.md)
- [The outcomes of payments' messages](message-outcomes.md)
- [One outcome per return or recall message](message-outcomes-of-returns.md)
- [Event cursors that never skip](event-cursors.md)
- [One event feed per node](event-feed.md)
- [Statements by time, and exports](statements-and-exports.md)
- [Batches behind reverse proxies](reverse-proxies.md)
- [Failover of clients, proxies and approval posts](outgoing-connections.md)
- [Cancellation in the Java client](client-cancellation.md)
- [Console, launcher and Java client](console-and-tools.md)

## Replication and takeover

- [Consensus core](consensus.md)
- [A replica runtime that knows no money](replica-runtime.md)
- [Channels, idempotency and routing in a replica](shard.md)
- [Ownership: lease and epoch](ownership.md)
- [The takeover storm and the return of a site](takeover.md)
- [Log time with wrong clocks](log-time.md)
- [Placement](placement.md)
- [Re-replication](rereplication.md)

## Recovery

- [Recovery of a replica with a lost or old disk](recovery.md)
- [Generations: recovering without every site](generations.md)
- [A forced recovery has an identity](recovery-identity.md)
- [Reconciling channels after a shard loses entries](channel-reconciliation.md)
- [Repairing what a forced recovery lost](loss-repair.md)
- [Identifiers after a loss](lost-identifiers.md)

## Network and health

- [The peer transport on lossy and full links](peer-transport.md)
- [When TCP or UDP fails silently](carrier-failures.md)
- [A busy host looked like a lossy link](carrier-skew.md)
- [A site whose links alone are full](slow-sites.md)
- [One site's faults on separate machines](site-faults.md)
- [A soak, a restore and faults on busy hosts](soak.md)
- [One health state per replica](health.md)
- [A node that lacks CPU time](starved-node.md)
- [Routing around slow machines](stragglers.md)
- [Why one site's faults failed requests on busy hosts](busy-hosts.md)
- [Long cycles on lossy links, and the restart of a whole cluster](long-cycles.md)
- [Readiness](readiness.md)

## Admission and capacity

- [Overload](overload.md)
- [Fair admission](fair-admission.md)
- [One queue per participant](participant-queues.md)
- [Admission by commit delay](commit-delay.md)
- [Local backpressure](local-backpressure.md)
- [Capacity and quotas](capacity.md)
- [Denying a quota only when it is used up](quota-denials.md)
- [Bounded work and disk use per request](bounded-requests.md)
- [Floods and full volumes on a running cluster](resource-exhaustion.md)
- [One budget of file descriptors](descriptor-budget.md)
- [One memory budget for the gateway](memory-budget.md)
- [One memory plan](memory-plan.md)
- [The memory of waiting snapshots](snapshot-memory.md)
- [Shards of ten million accounts and more](large-shards.md)
- [The time of a restart](restart-time.md)

## Storage, archive and backup

- [Storage](storage.md)
- [Key index](key-index.md)
- [Finding a key without its account](key-search.md)
- [Columnar entries and one row layout](columnar-entries.md)
- [Columnar history, a packed index and rarer checkpoints](columnar-history.md)
- [Pacing background writes](write-pacing.md)
- [Retention across upgrades and restores](retention.md)
- [Tiered history](tiered-history.md)
- [Backup and restore](backup.md)
- [Continuous backup](continuous-backup.md)

## Operations and upgrades

- [Operators' roles, the audit log and secret rotation](operator-access.md)
- [Reloading and renewing certificates](certificates.md)
- [Rehearsing the runbook under load](runbook-rehearsal.md)
- [Alerts, JSON logs and the benchmark's verdict](monitoring.md)
- [One metrics library](metrics.md)
- [Feature levels and upgrades](feature-levels.md)
- [Compatibility fixtures](compatibility-fixtures.md)
- [A peer protocol that can evolve, and one stop for old releases](peer-protocol.md)
- [Reading the configuration as its author meant it](configuration-binding.md)
- [A node's class path and version](node-class-path.md)

## Speed

- [Threads and peer connections](threads.md)
- [Where the time goes](time-table.md)
- [The time of every operation](operation-times.md)
- [Rows from the gateway to apply](data-path-rows.md)
- [Two commits instead of three](two-commits.md)
- [Channels whose cost follows the traffic](channels.md)
- [Holding a settlement until its credit has committed](disclosure.md)
- [Barriers and recovery for irrevocable credits](credit-barriers.md)
- [Pacing timers](timer-pacing.md)
- [One ordered cycle, from a latency budget](fixed-costs.md)
- [The cycle of a transfer with two commits](cycle-costs.md)
- [Ordered cycles when cores are scarce](shared-cycle.md)
- [Latency per hop, and where the owners are](hop-latency.md)
- [The cost of the API threads](api-threads.md)
- [The edges: API threads, load generator and link proxy](edge-costs.md)
- [Cache misses and memory fences on the workers](apply-misses.md)
- [What the saga engine costs](engine-cost.md)
- [Ahead-of-time cache](aot-cache.md)
- [Compiler options, collectors and thread counts](compiler-options.md)
- [Measured trade-offs](trade-offs.md)

## Benchmark runs

- [Baseline](baseline.md)
- [From 20,000 transfers/s towards 300,000 on one host](throughput.md)
- [300,000 transfers/s with 40 M accounts](full-size-throughput.md)
- [Results of 0.1.0 and 0.2.0 on one host](earlier-results.md)
- [Runs of the rebuilt data path](data-path-results.md)
- [Separate machines](separate-machines.md)
- [The new data path on separate machines](machines-two-commits.md)
- [A hundred machines](hundred-machines.md)
- [Results of 0.3.0 on separate machines](cluster-results.md)
- [Scale-out of the rebuilt data path](scale-out.md)

## Tests and reviews

- [The whole-cluster simulator](simulator.md)
- [Checking irrevocable credits](credit-checks.md)
- [The black-box checker](checker.md)
- [Checking the corrected payment rules](payment-rule-checks.md)
- [Checking transaction ids, aliases, recalls and ISO 20022](scheme-feature-checks.md)
- [Tests on an aged cluster](aged-clusters.md)
- [Independent promise check](promise-check.md)
- [Independent promise check of 0.5.0](promise-check-5.md)
- [Checks of backpressure, stragglers and restarts](backpressure-checks.md)
- [Load generator](load-generator.md)
- [The `scheme` workload, and where the product breaks under it](scheme-workload.md)
- [Dividing `scheme` among generators](scheme-generators.md)
- [What limits `scheme`](scheme-throughput.md)
- [Late events and slow payments in `scheme`](scheme-streams-and-faults.md)
- [Repeated posts, replays and small costs in `scheme`](scheme-repeats-and-costs.md)
- [The 30 s limit in `bench`](bench-deadlines.md)
- [The test suite: its running time, and tests that failed only on a slow host](test-suite.md)
- [Assumptions about the platform](assumptions.md)
- [Design review](design-review.md)
- [Review of the tests that changed with local backpressure and recalls](test-review-5.md)
