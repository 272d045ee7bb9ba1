# F782: Payments expired in large numbers when a site was paused during a cold start

It was found by a model acting as an independent tester, in one run of `scheme` at 40,000/s on `4fa05da6`, with an archive, on one saturated 32-core host. The busiest site was paused 17 s after the load began, before the new nodes had reached that rate, and
[further faults](../promise-check-5.md#runs-with-the-recorder) followed. Of about 3.4 M payments, 1,388,815 expired and 147,443 were declined with `AB08`. The p50 was 13 s. No answer was wrong.

On `e203d688`, with the first fault after 46 s of load, none expired.

## Cause

Unknown. The nodes logged 17,399 timeouts of connections to the generator's endpoints, and the second run's most frequent warnings had none. So the generator may be the cause. The two runs also differ in their builds.

## Test

None of its own, because its cause is unknown and may be the generator. The tests of [F861](F861-overload-expires-admitted-payments.md) and [F770](F770-endpoint-connections-run-out.md) show the two suspected mechanisms.
