# F923: A lead of log time refuses payments before their deadline

It was found by a model acting as an independent tester. Three sites ran briefly with clocks that were one hour fast. After their correction, every payment with a `deadline` of 20 s got 409 `deadline_passed`. Log time loses its lead at 5%, so that lasts 20 hours.

## Cause

`SagaStarter`, `TransactionClaims` and `IsoEndpoint` compare a bank's wall time with log time. Each node knows the lead, but it is not replicated, so apply cannot use it.

## Options

Neither was built.

| Option | What it needs |
|---|---|
| The gateway adds the lead to the deadline | The lead shrinks, so a retry would have another deadline than its original and get 422. The request and the transfer's record need a second time, in the rows of the data path. The sum must allow for log time running at 95%, or a 404 after the deadline is not final. |
| Each owner logs the lead, and apply subtracts it | A command and a snapshot field at a new level. Shards would differ in their lead, so the lookup's wait must cover that difference. |

## Test

The bug is open. `LogLeadDeadlineTest` is expected to fail.
