# Alerts, JSON logs and the benchmark's verdict

## Alerts that stayed silent

| Fault | Cause | Change |
|---|---|---|
| Every node dead | Each rule compared a series, and dead nodes export none. | `absent(sagaledger_ready == 1)`, which also covers a cluster without a ready node |
| A hold 45 s overdue | The rule counted only serving replicas, to ignore lagging ones. Holds become overdue when a shard has no quorum, and then none serves. | Fall back to all replicas of a shard that has no serving one |
| One participant's endpoint down | The failure ratio was summed over all participants. | A `participant` label. Posts now count when they end: counted at their start, those that wait for the 10 s timeout would lower the ratio. |

Besides the promtool tests, Prometheus 2.42 scraped a local five-node cluster in one run. The approval alert was firing 85 s after a transfer to
an endpoint that answered 501. The hold alert was firing 30 s after three sites were killed, and the cluster alert 45 s after the other two.
The memory thresholds are estimates, and were tested only on synthetic series. A later [rehearsal](runbook-rehearsal.md) raised each of them on real nodes.

Neither Debian nor conda-forge offered Grafana, so the dashboard has never been loaded in one. `MonitoringProcessTest` runs each of its queries on a real Prometheus.

## Recovery at a new address

`replace-node` cannot register a new address without a quorum, so the runbook sent an operator with two dead machines on to `force-recovery`.
Nodes dial the addresses of their configuration file unless the cluster map has others. With three rebooted sites, two empty ones and one
changed address in the file, the recovery finished without a new generation, and the audit passed. The runbook now has that procedure.

## JSON logs

| Option | Assessment |
|---|---|
| Parse the text of slf4j-simple into JSON | A line feed in a user's text would start a false event. |
| Logback | Replaces the logging of every command, and its asynchronous appender would duplicate `LogOutput`, which the watchdog observes. Not built. |
| An SLF4J provider that formats with Jackson | Chosen. It is loaded only on request, and writes each event to `LogOutput` in one call, so a blocked output drops whole events. |

## The verdict

An outage of one shard in 100 can leave every percentile unchanged, so the verdict also bounds the maximum latency, at 5 s. The exit code still
depends only on violations, because a rate sweep overloads the cluster on purpose.
