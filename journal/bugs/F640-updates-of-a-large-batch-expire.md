# F640: The updates of a large batch expire in an overload

Found by the [checks of local backpressure](../backpressure-checks.md). It is reduced, but open. No wrong state results: each failed line had no effect, or got 504.

A bank floods the cluster with transfers, and sends a batch of freezes with a `Content-Length`. Such a batch should only be slowed, but most lines got 503
("The write was not logged within 4000 ms"). The bank's single freezes and accepts got 429 meanwhile. Changes of aliases take the same path, but were not run.
Batches of 100,000 freezes without an overload, and of 30,000 beside another bank's lighter flood, had no failure.

## Cause

- A batch started as many updates as its memory allowed, which is 6,000 to 50,000, and the 4 s deadline of each ran from that moment.
- `BackendClient` queues a `FencedWrite` as a `SINGLE_REQUEST`, so the batch overflows the flow of its bank's single decisions.
- `RetryingSubmitter` repeats a refused update with its original deadline, and does not repeat an expired one.

## Partial fix

The window for [changes of the settings](../bulk-settings.md), now `UpdateWindow`, also paces the updates in a participant's batches above 16 KiB. One run of each version per row, on a busy shared host:

| Trigger | Successful lines before | After | 429 for single decisions before | After |
|---|---|---|---|---|
| The bank's flood, 20,000 freezes (four per account) | 13% | 57% | 63 of 1,066 | 4 of 1,160 |
| The bank's flood, 40,000 freezes | 21% | 82% | 40 of 930 | 20 of 906 |
| All nodes throttled by 70%, 100,000 freezes | 73% | 57% | 3 of 1,210 | 4 of 1,040 |

In both runs of the last row, nodes briefly lost their quorum. With the window, 36% of the lines had not started by then, and the rule against updates that have waited through such a loss refused them.
Without an overload, 100,000 freezes took 7.3 s before and 9.6 s after.

The window covers all shards, so one slow shard can still hold an update for 4 s. A complete fix gives the repetition a new deadline, and the batch its own flow. It was not built,
because a line with a new deadline can overwrite a later update ([K3](K3-delayed-update-overwrites-freeze.md)).

## Tests

`BulkUpdateTest.startsTheUpdatesOfALargeBatchAsEarlierOnesEnd` covers the window. `repeatsAnUpdateOfALargeBatchThatMissedItsDeadline` is expected to fail.
