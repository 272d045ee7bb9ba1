# F865: An overload answers started payments with transaction ids with 504

Found by a model acting as an independent tester.

**Symptom.** At about twice the capacity and without a fault, a tenth of the payments with a `transaction_id` got 504 after they had started.

**Cause.** The claim of a started payment had the source of its request, so the fair queue refused it like new work. `ClaimResolution` ended the request at the first refusal.

**Test.** `OverloadScenarioTest.refusesNoClaimOfAStartedPayment`.
