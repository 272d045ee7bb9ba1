# F38: The age of the backup reset at a restart

It was found by a model acting as an independent tester. After a restart during an archive outage, `backup_age_seconds` counted from 0 again. A change of the uploader had the same effect.

## Cause

An uploader that knew no cut counted from the start of its role.

## Fix

Such an uploader reports `+Inf`, except for the first 4 s, in which it normally lists the archive. If no cut follows the newest base yet, it reports the last one of the previous base.

A first version reported `+Inf` in an outage without a restart too, because the role moves to a follower that has not noticed the outage yet, and returns. A node now keeps the last cut of its earlier role.

The cost is that the metric is `+Inf` before an archive's first cut, and too high after a takeover during an outage. A node cannot know the cuts that another one uploaded.

## Test

`ShardUploaderTest.hasAnInfiniteAgeAfterATakeoverDuringAnOutage` and `reportsTheLastCutOfThePreviousBaseAfterTakeover`.

## Second attempt

A model acting as an independent tester took the quorum from half of the shards, the control shard among them. After 130 s the highest age was 8 s. Those shards had no uploader, and multi-account reads made the others log cuts that no restore can use.
While any shard does not answer a node, its age now counts from the last recovery point before that. The cost is one confirmed read of the control shard per node and second while an archive is set.
`BackupAgeTest.growsWhileSomeShardsHaveNoQuorum` shows it.
