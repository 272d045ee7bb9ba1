# F1014: A new camt.056 got the outcome of an earlier recall

It was found by a model acting as an independent tester. A camt.056 with an unused `CxlId` got the `ACSC` or `RJCT` of an earlier recall of its payment, and opened none, if that one had no `CxlId` and this text as its `Assgnmt/Id`. The reverse order shows it too.

## Cause

`RecallTranslator.getKey` uses both ids as the recall's key, without a prefix.

## Still open

A prefix alone is not enough: a copy must find the key that level 5 stored, and `StatusRequestTranslator` compares the recall's key with the message's id.

## Tests

`IsoCopyScenarioTest.opensARecallWhoseIdEqualsTheAssignmentIdOfAnEarlierOne` and `opensARecallWhoseAssignmentIdEqualsTheIdOfAnEarlierOne` are expected to fail.
`opensNoRecallForACopyOfALevel5RecallWithoutAnId` checks what a fix must keep.
