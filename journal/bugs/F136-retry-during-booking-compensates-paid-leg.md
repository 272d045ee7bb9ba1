# F136: A group that is retried during `audit resolve` reports a paid leg as compensated

Found by a model acting as an independent tester.

## How it showed

A forced recovery lost 300 groups whose first legs kept their credits. The bank retried them while `audit resolve` ran. Between 4 and 25 of those legs ended as `compensated` with `lost_in_recovery`, although their payee
had the money. The audit listed nothing, and a bank that sent them again would pay twice.

## Cause

A transfer gets 429 without an effect while its loss is being booked. For a leg, that answer became a stored refusal.

## Fix and cost

From feature level 4, the whole retry gets 429 if the loss is that of its first leg. Any other leg is listed under its lost id, as one is whose payer cannot pay ([F79](F79-declined-retry-binds-the-key.md)). That
retry gets `outcome_unknown` until the booking has ended, so an interrupted `audit resolve` must be repeated. Until the upgrade is finalized, the bug remains.

## Test

`GroupRecoveryTest.completesALegThatWasRetriedDuringItsBooking`.
