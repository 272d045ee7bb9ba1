# F30: An expired group names the wrong `failed_leg`

Found by a model acting as an independent tester.

**Symptom.** Legs 0 and 2 got no verdict, and the expired group named leg 2.

**Cause.** `GroupCoordinator.findOutcome` named the leg whose expiry was reported first. If that was leg 0, it assumed that the leg had been
ready, and named the next approving one.

**Fix.** From level 4, the coordinator names the lowest leg that has not voted. `failed_leg` is stored, so level 3 keeps the old rule. A vote
that is still in a channel at the deadline counts as missing.

**Test.** `TransferGroupTest.namesTheFirstLegThatWasNotReadyWhicheverTimerFiresFirst`.
