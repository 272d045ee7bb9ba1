# F52: The console stated falsehoods

Found by a model acting as an independent tester. A total outage was amber, a recovery's losses were hidden, and several figures were older or other than their labels said.

## Cause

The header and the timeline took three connected sites for a quorum, and the audit panel compared only totals. The rest had separate causes, which the table implies.

## Fix

| Before | Now |
|---|---|
| "Degraded" while every payment failed | Red "Unavailable" whenever a shard has no owner |
| A quorum loss ended when a third site connected, and a blocked start had no incident | It lasts until a shard has an owner, and a start without one for 15 s opens it |
| "Money is conserved" and "Healthy" despite losses or a mismatch | Both show the finding, and the deep audit lists the losses |
| A cut-off or paused node blamed four sites, or reported ownerless shards | It records only its own quorum loss or pause |
| "ended after 0.0 s" | "less than 0.2 s", which is the sampling interval |
| A peer's old histogram counted as current, and a hidden tab drew a rate | Histograms expire after 2 s, and a gap of 3 s is unknown |
| Site cards kept their figures when the node was dead | Dashes |
| `PAYEE KEY` found nothing | The key alone is searched next |
| No read time, no mark for an unknown refund, a leg's amount as the payment's, and an unstated scope of the latency | Each is labelled |

## Test

`IncidentTimelineTest`, `LatencyCollectorTest`, and the browser tests of `ConsoleTest` with replaced responses.
