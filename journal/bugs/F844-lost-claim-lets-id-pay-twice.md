# F844: A lost claim let a transaction id pay twice

It was found by a model acting as an independent tester. After a forced recovery, another account paid again with 7 of 12 transaction ids whose payments had survived.

## Cause

A claim is on the shard of its id, and its transfer on that of the payer. The reconciliation compared only credits, so nothing rebuilt a lost claim.

## Fix

From level 6, a shard's description for a peer also lists the peer's claims that its transfers hold, ended or in flight, by their start time. The peer looks each up, and its findings append the missing ones.
No claim is admitted until every awaited shard has reported ([F849](F849-recovery-blocks-all-writes.md)). A window has fewer than 4,000 claims, unless more start in one millisecond.

A stored claim that does not cover the holder is replaced, because it can be that of a refused request whose replacement was lost. One that is over 30 s newer belongs to a later use, and stays.

| Other option | Why not |
|---|---|
| Leave it to the banks' retries | That was 0.5.0. Another account can use the id first. |
| Send each claim as a channel message after the reset | Apply cannot read the history, and the claims would arrive after the shard has begun to admit new ones. |
| Ask all shards before each new claim for a key period | It adds a round trip to every payment for a day. |

## Cost and limits

Each window scans the payer's history and sagas once more, and makes one index lookup per claim. This was not measured. A restored claim lasts a key period from the recovery.

A transfer that was declined before its grant arrived does not record that it holds the id, so its claim is not restored; it has moved no money. Nor is a claim that was granted over a minute after its transfer
started, if the start precedes the lost interval by that much. The id of a missing debit is [F922](F922-lookup-of-missing-debit-gets-404.md).

## Test

`LostClaimTest`. `keepsTheIdOfASurvivingPayment` paid twice before the fix.
