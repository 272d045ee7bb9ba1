# F865: An overload answers started payments with transaction ids with 504

Found by a model acting as an independent tester.

**Symptom.** At about twice the capacity and without a fault, a tenth of the payments with a `transaction_id` got 504 after they had started.

**Cause.** The claim of a started payment had the source of its request, so the fair queue refused it like new work. `ClaimResolution` ended the request at the first refusal.

**Fix.** The claim that accompanies a transfer, and every later request of a started one, have a source that waits in the fair queue. If an owner or a timeout refuses one all the same, the worker repeats it at each tick until the request is 20 s old.
No message between nodes has changed. A claim without a quorum still gives 504.

**Options,** argued and not built. `CONTROL_WRITE` would exempt claims from the window, so that one bank's ids of one shard could flood that shard. A source of their own would be unknown to a 0.5.0 peer.

**Cost.** Such a payment now takes longer or expires, where it got 504 after a second.

**Test.** `OverloadScenarioTest.refusesNoClaimOfAStartedPayment` and `TransactionIdTest.repeatsTheRequestsOfAStartedTransferThatAnOverloadRefuses`.
