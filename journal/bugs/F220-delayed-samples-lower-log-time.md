# F220: Delayed samples made log time late for as long as one clock was slow

Suspected by a model that read the code, and reproduced on the consensus module's simulated network.

**How it showed.** Two sites were absent, and one clock was an hour slow. The frames of two sites were delayed by 600 ms for 5 s. A minute later the third node's estimate was still 520 to 540 ms late.

**Cause.** A sample assumes at most 100 ms for the way back, so a delayed one is too low, and the estimate never exceeds the other sites' highest sample. Only the lowest of three samples could raise it again, and that was the slow clock's.

**Fix.** `ClusterClock` remembers the part of a decrease that the samples' round trips can explain, and undoes it as later samples allow. The upper bound is unchanged.

**Test.** `ClusterClockTest.recoversFromDelayedSamplesWhileOneOfThreeClocksIsSlow`.
