# K14: Shards move to replicas that are still replaying

Admitted in [long-cycles.md](../long-cycles.md): after a total power loss with one site away, one run ended its last saga after 55 s.

## Cause

A degraded leader that found no healthy successor resigned after 2 s if three peers would keep the group. Replicas that all replay are `slow`, not `lagging`, because no current majority exists, so they counted. One of them won the election and served nothing until its replay ended.

The reverse was a needless wait too. A leader that was replaying kept its group although a follower had finished, unless that follower had a lower rank or a majority was current.

## Fix

- A leader that serves does not resign while every possible successor is `slow` and was never seen healthy since this replica started. It still transfers the group to the first healthy one. The rule ends 120 s into the term, because the leader's own links can be why its followers are slow.
- A replica counts as replaying until it has been healthy once. A replaying leader transfers its group to a healthy follower, and a replaying follower campaigns last also after it has had a leader.

No frame changes. The first node to finish its replay can own most shards until the others have caught up.

The time to open the data and to replay the log is unchanged, so a restart on few cores can still take longer than 30 s. The power loss at 60,000/s was not measured again.

Test: `ReplayHandoverTest`.
