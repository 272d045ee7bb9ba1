# F17: One hung disk blocks the recovery of four sites

Found by a model acting as an independent tester.

## How it showed

After a total power loss, the syncs of one site hung. The four intact sites stayed blocked until its process was killed.

## Cause

A recovery waits for every connected peer unless that peer reports `disk_stalled`. A recovering replica reported `recovering`, which ranks higher, and it cannot
reply without a sync. The wait had no timeout.

## Fix

A replica whose WAL has stalled tells its peers so during a recovery too. Replies that form a probable quorum also stop waiting for a connected peer after 10 s
in each of the two rounds, which covers a peer of the previous release. The quorum is unchanged: four sites could always continue without an absent fifth.
A forced recovery still waits for every connected peer whose disk works, because it could lose what only that peer has.

## Cost

A connected site that takes over 10 s to reply causes a generation, as an absent one does.

## Tests

In `GenerationTest`: `continuesWithoutARecoveringSiteWhoseDiskHangs` and `continuesWithoutAConnectedSiteThatNeverReplies`.
