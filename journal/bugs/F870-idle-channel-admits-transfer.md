# F870: A transfer to a shard that has long been unavailable is admitted

Found by a model acting as an independent tester.

**Symptom.** 15 s after a shard had lost its quorum, a transfer to it got 504 after 56 s instead of 503, and its money stayed held.

**Cause.** `StallDetector` counts from a channel's first unconfirmed message, and an idle channel has none.

**Test.** `UnavailableShardScenarioTest.refusesTheFirstTransferToAShardWithoutAQuorum`.
