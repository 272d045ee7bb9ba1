# F204: A full backup could precede the reconciliation

Suspected from the code by a model acting as an independent tester. The test below confirms that a replica served a backup while its channels were suspended. The effect was not reproduced: five runs on real clusters passed, probably because they missed the interval.

## Cause

Only the continuous backup and reads at a cut checked for suspended channels. After a forced recovery, an account shard can have newer settings than the control shard. `restore` resets the operator tokens and the cluster map only up to the control shard's version, so that shard would keep the old ones.

## Fix

A replica with a suspended channel refuses the registration, and drops one whose cut it reaches in that state. The command then starts again. The cost is that no full backup can be taken during a reconciliation.

## Test

`BackupSourceTest`.
