# F256: An event stream stayed open for over 5 s without a shard

Two models acting as independent testers saw streams that had neither a shard's transfers nor an error line for 11 to 20 s, at nodes that were lagging or being rebuilt. Those runs were not traced or repeated;
the cause below was shown with a fake backend.

## Cause

The 5 s began with the first failed read, and only a later failure ended the stream. The router takes at least 4 s to fail a read, so that was the third one, after 12 s. A confirmed read
can also wait for 5 s at each replica without failing.

## Fix

The time counts from the shard's last page, and is checked every 100 ms. It ends the stream if a read has failed since, or if the confirmed read of an idle shard is unanswered.
The cost is that a stream also ends when such a read would have succeeded later, as after a slow change of owner. The client resumes at its cursor.

## What does not end a stream

- The time in which it waits for its client, or for its participant's share of the node. The API promises that such a stream stays connected.
- A first attempt at a page, because a replay can wait 10 s for the archive.
- A lagging replica that delivers a new page at least every 2 s. Its events are late, but none is omitted.

The testers suspected the first and the last, which may explain some of their runs.

## Regression

A model acting as an independent tester showed that the fix ended 5 of 20 healthy streams while their bank read an archived statement. A confirmed read that finds a transfer waits behind its participant's reads of the archive.
After 2.5 s the stream now sends a confirmed read beyond the end of the history, which needs no queue, and an answer to that restarts the 5 s (`staysOpenWhileAConfirmedReadWaitsInAReachableShard`).

## Tests

`EventStreamTest.endsIfTheConfirmedReadOfAShardGetsNoResponse` and `endsWithoutTheResponseToTheRetryOfAFailedRead`.
