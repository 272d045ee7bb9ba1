# F868: A site that dies during an alias's move fails payments at other sites

Found by a model acting as an independent tester.

**Symptom.** Payments to the alias at a healthy site got 503.

**Cause.** The fence of a move lasts 4 s after its last attempt, and a payment waited for at most 4 s after its own start. So one that had started before the last attempt timed out first.

**Test.** `AliasScenarioTest.paysAnAliasAfterTheSiteOfItsMoveHasFailed`.
