# F904: An event stream with a future `from` delivers earlier transfers

Found by a model acting as an independent tester.

**Symptom.** A stream whose `from` was an hour ahead delivered a new transfer at once.

**Cause.** The stream turns `from` into an offset once. That is at most the present end of the history, and nothing compares times later.

**Test.** `EventSelectionTest.refusesAStartTimeInTheFuture`.
