# Admission by commit delay

## Problem

The first controller for the [participants' queues](participant-queues.md) watched the workers' queues. Their delay was still 0 when other
participants' p99 was 700 ms, because the wait is spread over about 20 hops. Its integrator needed seconds to follow the capacity. A cold cluster refused
197,000 requests, a streamed payroll 15,000 to 39,000, and the first 429 of an overload came after 5 s.

## Design

| Topic | Choice | Rejected, by reasoning |
|---|---|---|
| Input | The least latency from forwarding to apply in 60 ms, less its baseline; the median of a worker's replicas | The mean, which counts packet loss. Utilization alone, which slows a payroll that harms nobody. |
| A slow network | The limit on a dominant participant counts only the delay that the workers' utilization explains | A remembered usual rate |
| Output | The served rate times (target / delay)^0.2, divided max-min fairly. Near the target it has no memory, so nodes need not agree on proposals. | Only windows at the replicas: a refusal would cost a parse and a hop, and everybody would have the flood's latency |
| Which streams wait | Those of a queue with over a quarter of the cluster's load, and all while a backlog may be temporary | All of a dominant participant for 10 s: a longer payroll then loses most of its remaining lines |
| A cold cluster | A busy compiler counts only in a node's first 30 s of load | Counting it always, which hid every steep overload |
| A hot payee | `ChannelWindow` at each source | Limiting everybody by the slowest worker, which denies service on the other shards |
| Replays | Spaced by the measured CPU time of their pages | A limit on pages in flight, which a slow shard would exhaust |

Only the encoding of pages is charged by measured CPU time. A write has a fixed cost plus its bytes, because a worker applies the writes of all
participants in one pass. A price from the workers' total time would be mostly wakeups at low load, and would make a flood of reads look cheap.

## Results

Single runs of 5 x 1 nodes with 20 shards and `wan` delays, on 16 cores of a busy host. A second bank sends 10 transfers/s, with an idle median of 0.27 s.

| | Time | Refused | The second bank's median, maximum |
|---|---|---|---|
| Payroll of 1 M from one payer: streamed on a cold cluster; with a length | 7.0; 6.7 s | None | 0.49, 1.46; 0.39, 1.47 s |
| From 100,000 payers: streamed; with a length | 5.2; 5.2 s | None | 0.39, 1.13; 0.53, 1.22 s |
| 32 replays per node, 1,428 MB/s in all | | | 1.60, 3.86 s |
| The same with spacing, 495 MB/s | | | 0.27, 0.37 s |

`peak` rose from 150,000 to 500,000/s in 9 s and later fell to 120,000/s. Before the first refusal at most 244,000/s finished. During the overload
170,000 to 284,000/s did, 238,000/s on average, and refusals ended as the offered rate passed 200,000/s. The start had no refusal.

`noisy-neighbor` had 30,000/s and a flood of writes. The others had no miss.

| Limit on a dominant participant | Flood offered; served per s | Others' p99, ms | First second; median second |
|---|---|---|---|
| 25 ms, after 0.25 s | 300,000; 173,000 | 768 | 886; 518 |
| 20 ms, at once | 400,000; 224,000 | 632 | 764; 479 |
| Also draining faster above 40 ms, on a faster data path that nearly carried the flood | 400,000; 390,000 | 485 | 472; 480 |

The full cluster ran each flood once at its default rate on `1ba013b`, for 20 s on a quiet host with 32 cores and 40 M accounts. The others had no miss in those 20 s.

| Flood | Served per s | Others' p99, ms | First second; worst later second |
|---|---|---|---|
| `writes` | All 300,000 | 448 | 568; 446 |
| `holds` | 107,000 | 515 | 781; 414 |
| `decisions` | 264,000, mostly 403 by a defect of `bench` | **640** | 911; 507 |
| `accounts` | 234, at the state limit | 389 | 406; 392 |
| `entries` | 13,000; the rest timed out | 395 | 422; 402 |

There, `peak` with 8 M accounts rose from 400,000 to 1,300,000/s in 10 s. At the top 310,000 to 463,000/s finished, 411,000/s on average, against 416,000/s
before the first refusal and 490,000/s with few refusals. The first 429 came 1 to 2 s after the ramp passed that rate. No owner changed, and refusals ended with the overload.

## Wrong guesses

- Ignoring a site's slowest worker, to protect against a hot shard, delayed the limit by 1.3 s with two workers per site. The signal is now the
  geometric mean of the two slowest.
- Reports listed 64 participants. With 100 equal ones the served rate was undercounted, and the model's goodput fell to 37%. A report now has the total.
- Decisions could run 2 s ahead of the share without counting as throttled, so the limit on a flood of decisions ended and restarted.
- A dominant participant was limited after 0.25 s of delay. The others' p99 in the flood's first second was 886 ms, so the limit now starts at once.
- The share followed the served rate down when an overload ended. A load that started within 2 s was then refused, which fits the 13,221 refusals in
  the warm-up of the `decisions` run, just after its accounts were created. A share now stays while the delay is below half of the target.
- A cold cluster tolerated any delay for 30 s. With five nodes and the generator on 4 cores, and a ramp to 200,000/s, commits took up to 4.6 s, the first
  limit came after 43 s, and 6,000 to 28,000/s finished. The tolerance now shrinks as the delay grows. With a ramp to 100,000/s the first 429
  then came after 11 s, and goodput rose from 19,000 to about 90,000/s as the code was compiled. Neither run reached its final check.

## Open

- The first second of a flood is slow, probably because it runs code that is not compiled yet. With the corrected `decisions` flood, 5 x 1 nodes had
  759 ms in that second, at most 390 ms afterwards, and 596 ms over 15 s. The delay is known only one commit later, so avoiding it needs a limit on
  how fast a participant's rate may rise. That was not built, because it would delay every large batch.
- Beside a flood, the controller's model serves about 74% of its capacity, because its delay reaches the dominance limit's 20 ms there. At 40 ms it serves over 90%.
  That was not adopted, because the others pay for it. One run on 5 x 1 nodes, on a host shared with builds, alternated the two values every 10 s under a flood of 400,000/s.
  The others' median second had a p99 of 592, 598 and 584 ms at 20 ms, and 627, 1,021 and 932 ms at 40 ms. The flood's share was 293,000, 234,000 and 167,000/s, against
  364,000, 291,000 and 265,000/s.
- In an overload the rate oscillates by about 25%, with a period of 5 s.

## Count

| | e83cf72 | Now |
|---|---|---|
| Classes that decide to refuse or slow work for load | 13 | 11 |
| Feedback laws for the cluster | 2, in three instances and one per shard | 1, in two instances |
| Named constants of admission, from the gateway to the channels | 42 | 41 |

Both have `MemoryBudget`, `Authenticator`, `RequestDispatcher`, `WriteWindow`, `AdmissionQueue`, `Owner` and `CutParticipant`. `OverloadFilter`, `Admission`,
`AdmissionController`, `RefusalController`, `RunawayLimiter` and the bound in `KeyDeduplicator` became `ParticipantQueue`, `ShareController`, `DelayLimit` and
`ChannelWindow`. The constants hardly fell, because waiting, costs and retries are new.
