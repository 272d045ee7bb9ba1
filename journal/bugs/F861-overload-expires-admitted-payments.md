# F861: An overload admits payments that then expire

Found by a model acting as an independent tester.

It is open.

**Symptom.** In single runs of `bench --workload scheme` at 120,000 to 150,000 payments/s, 45,000 to 1.0 million admitted payments expired. On 15 machines with 1,000 banks, the cluster afterwards completed 10,000/s of an offered 30,000/s.

**Cause.** Admission measures only a payment's first commit (`WriteForwarder.recordLatency`). An admitted payment then holds money and waits for its approval, and nothing refuses a new one for that backlog.
The test confirms this part: a bank decides 10 payments/s in their order and gets 20/s. Once its backlog exceeds the timeout, 100 of 100 payments expire, and none is refused.
How much of each run's loss has this cause is not measured. [F862](F862-pulling-bank-never-recovers.md), [F770](F770-endpoint-connections-run-out.md) and [F865](F865-refused-claim-gives-504.md) added work or failures to such an overload.

**Plan.** Refuse a new payment with 429 while the approvals that it would join are too late to finish. Then give each request one deadline, which every queue checks.

**Test.** `OverloadScenarioTest.refusesThePaymentsThatWouldExpireBehindEarlierApprovals` is expected to fail.
