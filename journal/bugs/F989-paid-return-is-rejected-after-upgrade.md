# F989: A return that level 5 had paid got `AM05` after the finalization

It was found by a model acting as an independent tester. Another account's return had its `RtrId`, or without one its `MsgId`. A camt.056 with a shared `CxlId` and a camt.029 with a shared `CxlStsId` had the same fault.

## Cause

At level 5 an id is unique within one account or payment, and at level 6 within the bank. The first copy after the finalization reserved the id, and the other was rejected before its key was looked up.

## Fix

Before it rejects a used id, `OutcomeBinding` asks whether the message has already had its effect on its own target, and then binds it to that. Only a message with a used id pays for these reads.
Reserving the ids during the finalization was rejected by reasoning: it needs a scan of the history, and two messages would still share one id.

## Tests

`IsoCopyScenarioTest.recognizesTheReturnsOfLevel5ThatShareAnId` and `recognizesTheRecallsAndRejectionsOfLevel5ThatShareAnId`.
