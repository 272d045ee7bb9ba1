# One queue per participant

## Problem

Four limits decided what to refuse: for a runaway participant, an overload, full links and a hot shard. They followed the worst link, guessed
each participant's usual rate, and could only refuse. A payroll beside a second bank lost 69% of its lines on an idle cluster.

## Design

One controller sets one share, and each participant has a virtual queue per gateway that drains at its part of it. Work that can wait does.

| | Before | After |
|---|---|---|
| Feedback controllers | 4 kinds, one of them per shard | 1 |
| Classes that refuse between the socket and a worker, apart from memory | `OverloadFilter`, `Admission`, `AdmissionController`, `RequestDispatcher` | `ParticipantQueue`, `RequestDispatcher` |
| Tuning constants of the controllers, meters and gateway admission | 36 | 29 |

The replicas' `WriteWindow` and `AdmissionQueue`, and the bounds of the owner and the channels, remain. Using only those, with a latency target near the
round trip, was rejected by calculation: batching at a high utilization adds latency that is no overload. The cost is counted in writes, bytes, shard
reads and records, not in CPU time, because a timed thread that loses its core would charge the wrong participant.

## Results

Single runs of 5 x 1 nodes with 10 shards and `wan` delays, on 8 cores of a host with a load average of 8 to 35. The new builds also have other changes
of the data path, so the durations do not isolate admission. A second bank sends about 10 transfers/s, with an idle median of 0.23 s.

| | e83cf72 | Two new builds |
|---|---|---|
| Payroll of 1 M with a length | 687,691 refused | None refused; 9.3 and 9.4 s |
| The same, streamed | 676,278 refused | 39,448 and 15,189 refused; 6.9 and 8.0 s |
| The second bank's median during the first | 0.29 s | 0.39 and 0.41 s |
| Its median and maximum beside 32 event replays per node | 0.44, 1.63 s | 0.39, 1.01 s; 0.47, 0.93 s |

`noisy-neighbor` had 20,000/s and a flood of 200,000/s, about twice the capacity. The others had no miss in any run.

| Controller | Flood served per s | Others' p99, ms | Their p99 in single seconds after the onset |
|---|---|---|---|
| e83cf72 | 22,000 | 1,650 | 390 to 416 |
| Share starts at the admitted rate | 93,000; 103,000 | 2,766; 2,493 | 435 to 1,453 |
| Share bounded by the served rate | 86,000 | 2,243 | 448 to 754 |
| Also four times the proportional gain for a dominant participant | 95,000 | 1,821 | 469 to 1,000 |

The last variant throttled light participants in `AdmissionControllerTest`, so the proportional term now keeps at least 0.3 of the share.

With that final controller, `transfers` at 400,000/s from 16 participants finished 87,000/s, with single seconds of 44,000 to 106,000/s, and the following
60,000/s had no miss. The same run's cold start at 60,000/s refused 197,000 transfers, while the host's load average reached 47.

## Wrong guesses

- A growth rate that rose with the square of the time suited the fluid model. On a real cluster the admitted rate went from 46,000 to 238,000/s in
  4 s, because the write windows hide a backlog from the workers' delay. The growth rate is now linear, and the served rate bounds the share.
- A tolerance of 5 s for compilation refused 19,000 transfers on a cold cluster at 60,000/s.

## What followed

A flood beyond the capacity got four times its former throughput, but the others' p99 did not return below 550 ms, and in one ramp the first 429 came
about 5 s after the capacity was passed. The controller was therefore [replaced](commit-delay.md); `bf649048` is its last version.

## Small batches

On a shared host, [`scheme`](scheme-workload.md) stalled at about 8,000/s: the largest bank's requests stopped starting, filled its memory share within two seconds, and then got 429. Two causes were found by reading.

- Every batch with a `Content-Length` counted as a file, so under any limit a request with one payment, or with verdicts, waited behind the bank's reads and events. A batch of up to 16 KiB now may run 50 ms ahead of the share, and its
  decisions 300 ms. That is below the 100 ms of single requests, so a payroll that is sent as many small batches still causes them no refusal.
- A waiting batch held about 34 kB, of which 16 KiB was the buffer for its results. That buffer now follows the request's size.

Neither change was measured alone.
