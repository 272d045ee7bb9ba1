# F61: Re-replication gets a bank's new accounts refused at every site

Found by a model acting as an independent tester.

## Symptom

A node whose state took a quarter of its limit rebuilt its dead neighbor's replicas. The bank that owned the accounts then got `capacity_exceeded` for new ones at every site.

## Cause

A node took replicas until its tables and key filters filled half of its pool, which is about 70% of the state limit. A shard admits writes by its fullest replica, and refuses a participant that has all the accounts at 40%.

## Fix

A node takes a replica only while its tables stay within 35% of the state limit, the threshold of `SagaledgerStateFilling`. Key filters have a limit of their own and no longer count.

The rule assumes that one participant has all the state, because a peer reports only a replica's total size. A cluster of many small participants therefore logs `No room` earlier than it must, and needs about twice the heap for an automatic re-replication.
Until it has that, or the machine is replaced, those shards keep four replicas.

Test: `FootprintTest`.
