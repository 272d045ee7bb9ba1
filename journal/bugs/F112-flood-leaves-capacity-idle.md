# F112: Beside a flood, a quarter of the capacity stays idle

Found by restoring a [weakened test](T2-weakened-admission-tests.md). It was shown in `ClusterModel` only.

One bank offers twice the capacity, and five others a fifth of it together. The others are never limited, but the cluster serves 74% of its capacity, where the test once required 90%.
Only the flooding bank loses by it. No page promises the 90%.

The dominance limit holds the commit delay at 20 ms, and the model's batching delay reaches that at 74%. 90% need 36 ms. A target of 40 ms [was tried](../commit-delay.md#open), and slowed
the other banks, whom the limit exists to protect. So the target stays. A fix needs less batching delay at a high utilization.

## Fix

With [local backpressure](../local-backpressure.md), windows hold the delay without oscillating, so they can run closer to the same bound of 50 ms. `OverloadModelTest.givesAFloodTheSpareCapacityWithoutThrottlingOthers` passes with its original bounds.
