# F988: `DT01` and `FF01` did not bind the copies of a message

It was found by a model acting as an independent tester. A copy with a new `CreDtTm` paid, and the rejected message then got `ACSC`. A copy of a paid payment with an invalid `ChrgBr` got `RJCT`.

## Cause

`CreDtTm` is no part of a copy's identity, but an expired message stored nothing, and an early one only a key with its time. An invalid transaction reads and stores nothing.

## Fix

`DT01` is stored like any rejection, for a pacs.008 and a pacs.004. Each first looks for a copy that has paid. A sender that corrects the time now needs a new id, and an expired message costs up to two commits.
Adding `CreDtTm` to the identity was rejected by reasoning: a bank's gateway that renews the header of a retry would pay after `RJCT`.

## Still open

An invalid transaction always gets `RJCT`, and is never compared. So its corrected form pays, and an invalid variant of a paid one gets `RJCT`. Neither pays twice.
A fix needs a reader that returns the identifying fields of a transaction whose other elements are invalid. It was not built.

## Tests

`IsoCopyScenarioTest.keepsRejectingAMessageWhoseCreationTimeIsCorrected`, `storesNoRejectionOfAnExpiredReturnThatLevel5HasPaid` and `MessageOutcomeTest.rejectsAllCopiesOfAnEarlyMessage`.
`IsoCopyScenarioTest.answersACopyWithAnInvalidElementWithItsPayment` is expected to fail.
