# F868: A site that dies during an alias's move fails payments at other sites

Found by a model acting as an independent tester.

**Symptom.** Payments to the alias at a healthy site got 503.

**Cause.** The fence of a move lasts 4 s after its last attempt, and a payment waited for at most 4 s after its own start. So one that had started before the last attempt timed out first.

**Fix.** A payment waits for 10 s from its first rejection. That covers a change's 4 s, its abandoned fence and a takeover, at every feature level.

**Option,** argued and not built. A fence of 1 s would shorten the wait, but needs a feature level, and a closure or move could not finish while commits take that long.

**Cost.** Such a payment takes up to about 8 s. While a recovery makes an alias's attestations invalid, its 503 comes after 10 s instead of 4 s.

**Test.** `AliasScenarioTest.paysAnAliasAfterTheSiteOfItsMoveHasFailed`.
