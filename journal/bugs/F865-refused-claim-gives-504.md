# F865: An overload answers started payments with transaction ids with 504

Found by a model acting as an independent tester.

It is open.

**Symptom.** At about twice the capacity and without a fault, a tenth of the payments with a `transaction_id` got 504 after they had started.

**Cause.** The claim of a started payment has the source of its request, so the fair queue refuses it like new work. `ClaimResolution` ends the request at the first refusal.

**A fix was tried and undone** (commit `6710944a`). The claims and later requests of a started payment waited in the fair queue, and the worker repeated a refused one for 20 s. That passed the test below.
These are single runs of 90,000 payments/s for 25 s on eight shared cores:

| Version | Host's load average | Completed | 504 without a claim | Expired | Open at the end |
|---|---|---|---|---|---|
| Without it | About 50 | 903,694 | 205,557 | 20 | 90,991 |
| With it | Up to 200 | 233,478 | 10,344 | 1,051 | 598,324 |
| Late claims also take the turns of their bank's new payments | About 290; the warm-up was already overloaded | 240,921 | 11,584 | 21,824 | 316,670 |

The host's load makes these runs incomparable. But in the second, the goodput fell from 16,000 to 1,800/s while the backlog grew, and the code can explain that: a payment whose claim is 1 s late needs three decisions instead of one,
and the queue admits one new payment per two decisions. So the 504s are what sheds that work. A collapse would be worse than this bug, and no quiet machine was available to rule it out.

**Plan.** Compare the three versions on a quiet machine. The third is the commit "Let late claims take the turns of their bank's new payments", and has no test. The worker should also send no second claim while the first is queued.

**Test.** `OverloadScenarioTest.refusesNoClaimOfAStartedPayment` is expected to fail.
