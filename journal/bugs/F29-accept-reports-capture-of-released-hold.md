# F29: An accept reports the capture of a hold that is released

Found by a model acting as an independent tester.

## Symptom

Two accepts of different amounts were sent at once for a hold whose payee was closed. One got 409 "was accepted with captured_amount=600",
and the hold then ended as `payee_closed` with nothing captured.

## Cause

`SagaDecisions.decideHold` compared the amount while the credit was in flight, when it can still be refused.

## Fix

The second accept waits for the outcome. It gets 409 if the hold completes, and the hold otherwise. The wait is wrapped in a read, because the
audit log records a write whose own result is pending, and that would have changed the history of released levels.

Cost: such a 409 arrives with the end of the hold.

## Tests

`HoldTest.answersAcceptOfAnotherAmountWithTheHoldIfNothingIsCaptured`.
