# F194: After a failover, a reused key gets 504 instead of 422

Found by a model acting as an independent tester.

**How it showed.** While one site was partly connected, 3 of 3,394 requests at other sites got 504, against P12. Two of them reused a key with another body, and the third was a verdict.

**Cause.** `Router` repeats an interrupted write at another replica. If that attempt is refused, the first can still have applied, so it answered `outcome_unknown` for every problem.

**Fix.** `idempotency_key_reused` now passes. The key belongs to a different request, so the interrupted attempt cannot apply while that key lasts. A client that retried after the 504 got the same answer.

**What remains.** Any other problem after an interrupted attempt, such as a refused verdict, is still 504, against P12. It depends on state that the first attempt may have changed, or may meet later, so reporting it could be a wrong answer.

**Test.** `RouterTest.reportsAReusedKeyAfterAnInterruptedAttempt`. The test after it keeps the 504 for other problems of a new write. `reportsTheProblemOfADecisionAfterAnInterruptedAttempt` is expected to fail.
