# Overload

## First runs

The first run at 600,000/s had 40 M accounts and shared the host with a test suite. Even 220,000/s overloaded it. Goodput fell from
211,000 to 169,000/s, owners changed 34 times without a fault, and the generator fell 36 s behind. A run with 4 M accounts on a
quiet host kept 350,000/s with no change of owner. The full-size case on a quiet host has not been run.

## Shedding by destination

A worker refused only requests that entered through its own gateway, although its load comes from all 15. Queues grew to seconds,
collector pauses to 390 ms, and leases lapsed. The nodes of a site now exchange each worker's refused fraction.

These are single runs of `peak --retry-storm 2` on 32-core virtual machines, measured for 8 to 12 s at 600,000/s unless stated.
With retries and polls that is about 3 million operations per second. The same command's first rate, 280,000/s, had a p99 of 520 and
712 ms. ‡ marks a run with steal of 3 cores or more. From the third row on, the generator has 16 participants, and so 16 threads.

| Design | Accounts | Terminal per s | 429 p50 / p99, ms | Send lag p99, ms | Owner changes |
|---|---|---|---|---|---|
| Each worker sheds at its own gateway | 4 M | 267,000 | 220 / 2,522 | 12,429 | 10 |
| By destination, 20 ms target, API delay counted (0686560), no speculative compilation | 4 M | 126,000 | 1,837 / 10,310 | 5,213 | 0 |
| Refusals before parsing, 60 ms target ‡, 560,000/s | 4 M | 170,000 | 104 / 2,006 | 1,651 | 0 |
| Cheaper refusals in the generator, and a cheaper hot path | 40 M | 247,000 | 26 / 1,293 | 65 | 0 |
| Logarithmic controller, 100 ms target, second highest fraction at the gateway | 40 M | 262,000 | 12 / 302 | 28 | 0 |
| **The backlog in the log counts as delay**, 560,000/s | 40 M | 317,000 | 10 / 276 | 17 | 10 |
| **The same at 8f57628** | 40 M | 412,000 | 98 / 1,308 | 1,035 | 0 |
| 40 ms target, API delay counted, overload retained for 8 s (f07512c) ‡ | 40 M | 190,000 | 384 / 7,149 | 8,096 | 0 |
| The same with a 20 ms target ‡ | 40 M | 117,000 | 359 / 3,347 | 4,006 | 0 |

The bold rows are the present design. In both, the following rate of 200,000/s had no refusal, and a site's memory did not grow.

- **Parsing was the cost of a refusal.** The API threads took 6.0 cores before the prefix check and 3.6 after it.
- **Retries multiply a linear controller's gain** by about four, by calculation. In the logarithm of the admitted fraction it is near 1.
- **Catch-up looked like overload.** A rebuild run had 1,617 refusals, until nodes that are not ready were excluded.
- **The lower targets are undecided,** because both runs had heavy steal. They were reverted.

## Open

- The cause of the 10 owner changes in one bold row is unknown. Its longest safepoint was 179 ms, and its logs were not kept.
- Admission still oscillates: a site that stops refusing for 1 s tolerates another 4 s burst. Decisions then take 2 s at the median.
- The generator needs 5 to 6 cores for the retry storm and competes with the nodes, so a 429's latency includes its own delay.
- On `aa40e99`, with a scheduling group per process, the generator fell 12 s behind at 600,000/s and 247,000 sagas/s finished. Its
  first rate, 300,000/s, stayed overloaded from the warm-up on, at 256,000/s.
- A burst delayed an expiry by 4.9 s in the [promise check](promise-check.md). One untested explanation: lease renewals reach a worker
  through its queue, so a backlogged owner considers its lease expired and proposes nothing.
