# F252: The gateway admits a freeze as a new write

Suspected by a model from reading the code, and confirmed by a test of the gateway. It was not run on real processes.

**Symptom.** With 0.2 s of backlog in a participant's queue, its freeze or closure got 429, as a request and as a line of a stream. The API promises that they are admitted before new writes.

**Cause.** The gateway took the class from the operation's spec, which is `NEW_WRITE`. Only the shards asked the parsed request, for which a freeze or closure without limits is a `DECISION`.

**Fix.** `Operation.resolveWorkClass` parses an account's update before its admission. An invalid one still counts as a new write.

**Cost.** Such an update is parsed twice, and also when it is refused.

**Test.** `BatchTest.submitsAFreezeOrClosureAsADecision`, and `FairQueueTest.admitsADecisionBeforeTheRefusedNewWritesOfItsParticipant` for the shard.
