# F194: After a failover, a reused key gets 504 instead of 422

Found by a model acting as an independent tester.

**How it showed.** While one site was partly connected, 3 of 3,394 requests at other sites got 504, against P12. Two of them reused a key with another body, and the third was a verdict.

**Cause.** `Router` repeats an interrupted write at another replica. If that attempt is refused, the first can still have applied, so it answered `outcome_unknown` for every problem.

**Fix.** `idempotency_key_reused` now passes. The key belongs to a different request, so the interrupted attempt cannot apply while that key lasts. A client that retried after the 504 got the same answer.

**Stale verdicts.** A verdict that takes effect records its step with its own epoch. If that epoch has ended without the step, no attempt had or can have an effect. From feature level 4 the shard marks such a `stale_epoch` as definitive, with one more byte in the reply, and `Router` passes it.
On real processes with two nodes per site, an owner was paused while its neighbour forwarded eight verdicts to it. Six were stale: 0.3.0 answered them with 504, and the fixed build with 409.

**Permanent refusals.** An accept of more than the amount, a decision by the wrong participant or of a transfer that takes none, and a stale verdict that is the opposite of the recorded one are definitive too. This was tested only on the state machine and the router.

**What remains.** Other problems after an interrupted attempt are still 504, against P12.

- If a stale verdict's transfer was decided in the verdict's epoch and as the verdict says, the stored state is the same whether the interrupted attempt decided it, or another verdict did and this one came too late. The first needs 200 and the second 409.
- A problem such as a hold that is still `approving` depends on state that the first attempt may meet later, so reporting it could be a wrong answer.

**Tests.** `RouterTest.reportsAReusedKeyAfterAnInterruptedAttempt`, `reportsADefinitiveProblemAfterAnInterruptedAttempt` and `ApprovalTest.marksAStaleVerdictAsDefinitiveOnlyIfItsEpochHasEndedWithoutItsDecision` and `marksOnlyThePermanentRefusalsOfADecisionAsDefinitive`.
`RouterTest.reportsTheProblemOfADecisionAfterAnInterruptedAttempt` is expected to fail.
