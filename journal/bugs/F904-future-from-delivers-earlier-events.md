# F904: An event stream with a future `from` delivers earlier transfers

Found by a model acting as an independent tester.

**Symptom.** A stream whose `from` was an hour ahead delivered a new transfer at once.

**Cause.** The stream turns `from` into an offset once. That is at most the present end of the history, and nothing compares times later.

**Fix.** A `from` that is up to 2 s ahead, as from a client's fast clock, waits until each shard's log has reached it. A later one gets 400, which names `cursor=now`.

**Option,** argued and not built. The stream could drop the earlier events, but a cursor has no time, so a resumed stream would deliver them.

**Cost.** A client whose clock is over 2 s fast, and which sends its present time, gets 400.

**Test.** `EventSelectionTest.refusesInvalidSelection` and `EventStartScenarioTest`.
