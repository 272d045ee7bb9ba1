# K8: Two recalls can count a saga twice

Found by the developers, who recorded it in [quota denials](../quota-denials.md).

**Symptom.** Two clients with one hold each at a time got `quota_exceeded` under a quota of 2. The test below shows it within a few hundred steps.

**Cause.** A shard keeps a fresh grant through a recall. It could therefore start a saga during the second recall, whose predecessor another
shard had already reported, or report a unit that no write used.

**Fix.** From level 4, a shard that has an allowance when a recall arrives says so with `QuotaActivity`. The pool denies only after a recall
without that message, which began after the request. Usage can only fall during such a recall, so the quota was really reached at its start.

**What failed.** That alone left false denials. A write can ask, and then be admitted because a saga on its own shard has ended. The denial of
its obsolete request then refused the next write. A shard now discards a denial if it has admitted a write since it asked.

**Cost.** A denial takes further recalls while a shard keeps an unused grant, which lasts up to 1 s. As before, a shard repeats a true denial
for 1 s, its `Retry-After`, unless its own usage falls.

**Test.** `QuotaTest.neverDeniesClientsThatStayWithinTheQuota`.

## Second attempt

The fix had a regression, found by a model acting as an independent tester.

**Symptom.** With `open_sagas` 5 and 100 clients that sent plain transfers, no write got 429, and the slowest waited over 30 s.

**Cause.** Short sagas end during every recall, so the pool always found a free unit and never proved the quota reached. A shard asks for one
write at a time, so the pool did not know of the others, which were resubmitted without a bound.

**Fix.** From level 4, `QuotaBacklog` records the writes that wait on a shard. A shard adds to its reported usage those that have waited 2 s and
were already waiting at the previous recall, less the one that its request stands for. They were all outstanding when the recall began, so
a denial still proves that open sagas and waiting writes together exceeded the quota.

**Cost.** Up to 1,024 records per shard and participant with that quota. A participant whose demand exceeds its quota for over 2 s can be refused
while fewer sagas than its quota are open. Writes that wait alone on their shards are not counted, and are served in turn.

**Test.** `QuotaTest.answersEveryWriteWithinTenSecondsAndDeniesOnlyDemandBeyondTheQuota`.

## Third attempt

A model acting as an independent tester sent groups of 20 legs at twelve times the quota. None got 429, and some got 503 `no_quorum` after 41 s, because a waiting group counted as one saga.
It now counts with its legs. Writes that wait alone on many shards still prove no excess, so one that has waited 9 s and through three recalls gets 429 `overloaded`.
A limit of 6 s refused clients that stayed within their quota.

Tests: `QuotaTest.deniesGroupsWhoseWaitingLegsExceedTheQuota` and `refusesAWriteThatWaitsTooLongForTheTurnOfItsShard`.
