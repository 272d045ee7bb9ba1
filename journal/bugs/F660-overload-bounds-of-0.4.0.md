# F660: Admission misses bounds that the controller of 0.4.0 met

Found by restoring [weakened tests](../test-review-5.md). It is open, and was shown in `ClusterModel` only. The controller's model had half of the capacity and no real windows, so the comparison is approximate.

| Load in the model | Bound that the controller met | [Local backpressure](../local-backpressure.md) |
|---|---|---|
| Twice the capacity, from the start or after a steady load | A 429 within 1 s | None within 1 s |
| 10,000/s, and the capacity falls to 8,000/s | A 429 within 10 s, and then a delay below 150 ms | None within 10 s, and 635 ms |
| A cold cluster gets half of its final capacity, and starts at a twelfth | No refusal | 408 |
| Three banks at three sites overload 100,000/s | Each gets its share within 2,500/s | 26,800, 27,900 and 40,300/s |
| A second flood starts at another site | After 20 s, each gets 45 to 55% | 77% and 23% |
| One bank's file exceeds the capacity | The others' writes do not wait for admission | They wait up to 20 ms, beside a delay of up to 34 ms |

The page on admission of 0.4.0 promised equal shares, a target delay of 100 ms, and a limit after 0.25 s of a growing backlog.

## Cause

A replica sees only its own queue and latency. Its flow overflows after a wait of 3 s, which also lets the backlog of a takeover drain without a refusal. Each round trip adds a fixed part to every window, which at a low capacity is a long delay.
A site that starts during an overload takes the standing queue for its baseline. No fix was tried.

## Tests

The tests of `OverloadBoundsTest` that name F660 are expected to fail.
