# Leads and weak checks

Suspicions from reading the code, or from single observations, by models acting as independent testers and by the developers. None has been shown as a [bug](bugs/README.md) yet.

## Forced recovery

- Repeated credits wait on the heap. A reconciliation of more than 5,000 lost legs is untested.
- A payer's bank cannot tell whether a leg in `missing_legs` needs a retry or a new transfer, because only the payee's bank sees a missing debit.
- A generation that 0.3.0 starts can count as forced, because 0.3.0 records that nowhere. It causes a needless wait in 15 of 16 cases, and a needless set-aside in half.
- A full backup is refused "after a forced recovery" whenever a channel is suspended, which also follows ordinary reboots.
- A source of a move whose API does not answer at the last poll of `force-recovery` counts as absent. `POST /v1/cluster/moves` accepts a move back to a dead source.
- A slice that replaces a log's tail with entries of a lower term, and ends before the generation's first entry, is not checked until that entry commits.
- Nodes exchange the operator tokens with the highest version. If a lost generation's clocks were ahead, its tokens could spread to the gateways; shards still refuse them.
- With a revoked token and no quorum, `force-recovery` reports only "no response".
- `mayHaveVoted` compares a deadline in log time with a generation in wall time, so its rule lapses if log time is over 60 s ahead.
- A restarted committed leg lists a `payee_approve` step that never happened, and one that repeats a missing debit lists `resolve_payee`.
- An ordinary power loss during a move can leave a `set-aside-` directory although nothing was lost (six times in ten episodes). The cancellation of a move once got 504 without a fault.
- After forced recoveries under load, three groups with `payee_closed` had no leg with that reason, probably because that leg was lost, and two named a `failed_leg` without the reason.
- `force-recovery` may print "Forced" when it times out while a shard waits for the clock. After lost re-replications in three sites, a returning node's map could switch three replicas to empty nodes.
- After `remove-node` of a dead node, one member's `peer_dropped_frames_total` kept rising by 30 to 50 per second. A removed node fails `/readyz`, but reports `healthy`.

## Memory and disks

- No limit counts the scratch files of checkpoints and backups, and `exceedsWalLimit` ignores the WAL's padding.
- A follower whose history and checkpoints lag accumulates them on the heap. Parts of the memory plan can borrow the same bytes.
- Manual moves check no heap room.
- If one shard shrank and another grew by most of the state limit while a node was away, its snapshot installations can still exhaust its heap.
- ENOSPC from a sync, or on NFS, still halts a node. Waiting for space was run only on tmpfs. SIGTERM during a start that waits exits with 143.
- With a full log memory in all sites, every replica is `slow`, and a stopping node has no successor. Other sites then answered 503 or 504 in three runs on busy cores, where 0.3.0 answered 429 in two.
- Reads that fail in all five sites can move a shard twice in 30 s. A stalled leader may find no successor while all its peers are `degraded`.

## Archive

- After two restores, a cursor of the first cluster gets 400, because `RestorePoint` keeps only the direct source.
- `archive reencrypt` can fail once a stopped source's `history/` is removed, if its `backup/` remains and a former archive exists.
- A copy of the archive counts as complete if it has every segment, even without their indexes. `archive status` reads only the newest base's log, although `restore` may use an earlier base.
- A `controls/` object that is damaged after its first block is never replaced. 0.3.0's `archive reencrypt` fails on one whose key was removed.
- Killed uploads leave `.tmp` files that nothing deletes or encrypts again.

## API and clients

- A worker decodes the row of a rare operation in `RequestBatch` without catching `MalformedDataException`, so a request that encodes but does not decode would throw on the worker's thread. 700 requests with extreme values for each route with fields found none, but reached no backend for refunds, verdicts, new operator tokens and the deletion of a currency.
- The lookup of a payee has no timeout other than its link's.
- A node stays `degraded` for about 9 s after its own isolation, and meanwhile routes writes to the nearest site. If that site has just been cut off, they wait 1 s, and a problem that is not definitive becomes a 504.
- A bank's reads of the archive queue without a timeout, and its own live event streams wait behind them. Its own flood may also get the opening of a stream refused.
- In one of four floods of freezes, on cold and starved nodes, five freezes of others got 503. `-V=true` as a positional argument still prints the version.
- After an endpoint answered 502 for 4 s, 16 of 748 payments with a timeout of 7 s expired, and none on 0.3.0 (one run each). `suspectCallLimit` starts at 1.
- `participant token create` exits with 4 if it never connected to a silent address. The example endpoint has no option for a certificate authority.
- The Java client checks `retryTimeout` only after a failure, so a retry that waits for the upload window can start after it.
- At `max_connections`, a running connection is closed if the largest caller's 256 oldest are busy. `ReadPacer` counts TLS handshakes as read time.
- With four clusters on five cores, two refused approval lines per second expired 6 to 14% of the valid payments; with two clusters none. The tester's endpoint was not ruled out.
- HAProxy's repetitions after 1.1 s may amplify an overload.
- A node that got SIGTERM under load answered up to 40 requests with 504 within seconds. Three 504s followed 26 to 30 s of waiting on three cores. Neither was traced.
- `storm` at 12,000/s had 46,539 misses in one of four runs on shared cores.

## ISO 20022

- A pacs.004 that gets `RJCT` for lack of funds leaves its recall open and stores nothing, so a delayed copy of it can still pay.
- A pacs.002 that names only `OrgnlTxId` has no period of validity, so it can decide a [later payment with that id](iso20022-routes.md#a-verdict-without-an-epoch).
- A participant can get a `bic` with an unknown country, which no message may then name.

## Windows and caps

- The ids of wholly lost windows are used again unless the first close after the recovery names the highest of them.
- On 600 shards and six cores, a close took 2.7 to 3.8 s and delayed a payment by up to 2 s, and setting 3,000 caps took about a minute.

## Overload and slow machines

- `haproxy.cfg` shuts a node's sessions down when it fails `/readyz`, which a straggler now does. That would abort open requests, and no test on real nodes asserts the 503.
- With a flood, a dead site and two throttled nodes of the same shards, nodes lost their quorum repeatedly, and a payroll got 3% of 503 and 7% of 504. The host was overloaded too.
- In `--flood decisions`, 39% of the flood's own requests timed out in the generator. On a cold cluster, a flood got a steady bank 1 to 9% of 429.
- Under an overload, `scheme` finished 10,259/s with transaction ids and 18,190/s without, in one run each on a busy host. On a starved host, payments [expire without their claim](iso20022-costs.md#overload).
- With steps of 4 s under an overload, `bench` reported from 10 to 68 busy cores of a host with 32. Its one exported window can be the small one at the end of the load.
- Since the log of a shard is bounded at 64 MiB, the checkpoints of a shard with 10 M accounts cost an estimated 24 to 160 B per transfer.

## Barely tested

Faults behind proxies, a full ledger heap, large index merges, the client on Java 21, and container limits.

## Weak checks

- Two simulator seeds raise [false alarms](test-review-5.md#two-seeds), whose causes remain: `AccountRuleChecker` needs a response that shows `crediting` before a freeze is submitted, and `ForcedRecoveryPhase` can add a third wrong clock.
- `verify` checks nothing for P11, and `verify --cluster` nothing for P12. Its `AccountRuleCheck` can raise a false alarm if no response showed a saga `crediting` before a freeze.
- P12's check skips every request that started before the recovery from the last fault of several sites, even if only the later fault failed it.
- The simulator has no restore from a backup, so no attestation crosses one there. Its random runs miss [two rules of irrevocable credits](credit-checks.md#mutations).
- No test aims at `ControlClient.commitOrRepeatChange`, at the wiring of `SystemClock.getSlewNanos`, or at that of F116 in `NodeReplicas`.
- The simulator forces its recovery last, and checks no group's reason after it.
- CI does not run `ReleasedBinariesTest`.
- [Six tests](bugs/T5-unstable-tests.md) have failed without a proven cause.
- Unexplained, each seen once: 1,003 answers of 504 in a flood on a cold cluster, and a `cluster status` that did not end within 60 s.

## From the tests of the fixes of 0.6.0

- F952: on 2d7c03f5, simulator seed 1032 reports a saga that is "still approving after" a closure. The closure and the reopening are back to back, and no response showed `crediting`, so it is probably a false alarm of `AccountRuleChecker`. That is unproven.
- A pacs.004 that is in flight when its validity ends may pay after another copy got `DT01`. A copy with a later `CreDtTm` can outlive its stored outcome. An old verdict may approve a new payment once `history_days` has deleted the old one.
- A valid `CxlId` that is quoted or has outer spaces got `RJCT` once. A stale `message_format` at a lagging node may lose outcomes.
- A bank without a URL keeps the outcomes of its ISO 20022 payments indefinitely, and may then get 429. A change to `push` without a URL discards its recall notices.
- Holds that stay `approving` may leave uncounted copies at their owners, as in F803. Concurrent lists of aliases each scan 100,000 slots on the apply thread. `from=` with `include=holds` may replay older `held` lines.
- `IsoOptions.TERMINAL` creates an `HttpClient` per call: 2,000 calls used 4,342 threads.
- The guard for aliases of lost accounts in `SagaStarter` is skipped without a payee's attestation. After a repaired debit, `refund_of` names an id that gets 404.
- F867's long namespaces are refused, but all banks' large messages still share one queue per node.
- Legs and sweeps that have begun credit a closed account, which `accounts.md` states and the first payment rule of `guarantees.md` contradicts.
- Two runs of a generation with large settings and concurrent settings writes timed out at a load average of about 250, so that case has no result.
- `IsoLostRecordScenarioTest.rejectsNoPaidReturnWhosePaymentAndBindingAreLost` got `PDNG` under a discarded design of F870, and `BandwidthScenarioTest` failed once before a rebase. Neither was traced.
- If a JSON retry repairs the lost debit of a pacs.008, that pacs.008 probably gets `AM05`. A pacs.028 about a pacs.008 that was rejected below level 6 gets the status of the payment that holds its `TxId`.
- A backlog with many refused notices drained in 35 to 40 s, and in 25 s on 0.5.0, in one run each on a busy host. A page with a refusal never adapts its size.
- By the code, changes of retention and fees and `retire-secrets` have no condition, a restriction from before the finalization records no version, and neither does an unconditional move of an alias to its present account.
- The key lookups of an e-mail alias with several stored forms and its write are not atomic ([F1001](bugs/F1001-alias-retry-applies-under-another-form.md)).
- With two returns of one payment in a message, a pacs.028 without `OrgnlInstrId` reports either. One about a pacs.008 that got `RC01`, and whose `TxId` no payment holds, gets `AG09` instead of that rejection.
- A pacs.008 that expires before its claim shows as `expired` to a lookup by payer and key, although a copy can pay after its IBAN has moved. No bank is notified of the expiry (F990).
- By the code, a pacs.028 can still report the wrong transaction of a message that was corrected under the same ids ([F1011](bugs/F1011-pacs028-rejects-corrected-transaction.md), [F1012](bugs/F1012-pacs028-rejects-return-with-colliding-ids.md)).
