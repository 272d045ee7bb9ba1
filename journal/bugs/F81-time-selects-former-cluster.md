# F81: `restore --time` selected a former cluster

It was found by a model acting as an independent tester. Cluster A had been restored as B in the same archive. A time before B's oldest remaining base restored A's last cut without `--source-cluster`, although B had writes before that time.

## Cause

`ArchivedCut.selectCluster` counted only the clusters with a base before the time.

## Fix

It counts all clusters with a backup, as the documentation says. The names of the objects do not tell when a cluster was created, so the option is now also required for a time before the restore.

## Test

`ShardUploaderTest.requiresClusterIdIfSeveralClustersHaveABackup`. It used to assert the selection by time, and now asserts the refusal and the same cut with the cluster's id.
