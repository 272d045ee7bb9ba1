# F842: A node that was rolled back with its witnesses never caught up

It was found by a model acting as an independent tester. With `witness_directory` on a disk, one machine was reverted to a snapshot that was a few seconds old. It started as current and
counted as healthy, but stayed behind in every shard that another node led. The loss of two other sites then stopped those shards.

## Cause

`FollowerProgress` never rewinds below the index that the follower has acknowledged. The follower rejected each probe, and the leader repeated it indefinitely.

## Fix

A rejection below an index that the follower has synced proves a rollback. The leader then raises that site's incarnation. Every peer discards the old voter's acknowledgements and votes, and the
replica sees that it is superseded, and recovers as if its disk were lost.

Two indexes count as synced:

- The follower's acknowledgement at the leader's previous rewind. The current one would be wrong, because an acknowledgement can overtake an earlier rejection. So the proof takes two rejections.
- The last committed entry that the follower has acknowledged in any term, which every replica now tracks. This covers the shards that the rolled-back node led, whose new leader has no acknowledgement of its own. Those caught up
  before, but voted without a recovery. An uncommitted entry does not count, because a later leader may overwrite it.

| Other option | Why not |
|---|---|
| Rewind below the acknowledged index | The replica would catch up, but it may also have forgotten a vote, and peers would still count acknowledgements of entries that it lacks. |
| A new message that tells the follower | 0.5.0 cannot decode it, so it needs a protocol version. The incarnation needs none, and repairs a follower of 0.5.0 too. |
| The follower infers it from the leader's next probe | A lost first slice looks the same. |
| One detection makes all replicas of the node recover | An incarnation from an abandoned generation looks the same at the follower, and could make three nodes count as lost at once. |

## Cost and limit

Each flush of a group updates five numbers, which was not measured. The recovery needs three recovered peers, so with two other sites away the shard now waits, as it does for any old disk.

The node can still vote and confirm reads from its start until a leader's first appends reach it. If every peer has restarted since the snapshot, none remembers its acknowledgements, and it catches up without a recovery.

## Test

`RolledBackReplicaTest.recoversAndThenCompletesAMajority` failed for a follower and for a leader. Its second test requires that lost and reordered frames and restarts cause no recovery.
400 seeds of `RandomizedFaultTest`, which has no such rollback, raised no incarnation in this way.
