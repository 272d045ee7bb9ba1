# F923: A lead of log time refuses payments before their deadline

It was found by a model acting as an independent tester. Three sites ran briefly with clocks that were one hour fast. After their correction, every payment with a `deadline` of 20 s got 409 `deadline_passed`. Log time loses its lead at 5%, so that lasts 20 hours.

## Cause

`SagaStarter`, `TransactionClaims` and `IsoEndpoint` compare a bank's wall time with log time. Each node knows the lead, but it is not replicated, so apply cannot use it.

## Test

The bug is open. `LogLeadDeadlineTest` is expected to fail.
