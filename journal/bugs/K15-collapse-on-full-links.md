# K15: Throughput collapses when all links suddenly fill

Seen in [a rehearsal on real processes](../peer-transport.md#a-collapse-on-full-links). It is open, and has no test, because the simulator does not reproduce it.

## What was tried

Five simulated nodes with five shards got transfers with 1.9 kB of metadata at all sites for 20 s, without retries, from the moment at which every link was limited.

| Links | Offered | Completed | Refused with 429 | Changes of owner |
|---|---|---|---|---|
| 3.5 Mbit/s | 1,000/s | 18,193 | 1,807 | 0 |
| 0.35 Mbit/s | 100/s | 1,631 | 369 | 0 |

Every request had its answer 5 s after the load ended. The simulator has neither the transport nor the admission controller, and the rehearsal points to both: heartbeats waited behind entries for
longer than a lease, and the admission limit lapsed. The rehearsal was not repeated.
