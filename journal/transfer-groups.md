# Transfer groups

A marketplace split sent as three transfers committed two of them. A group must complete all legs or none, across shards, and no read at a cut may show a part of it.

## Where a leg lives

| Option | Result |
|---|---|
| One saga with all legs on the first payer's shard | Not built. A settle entry points to its transfer's record on the payer's shard, and refunds, events, positions and the reconciliation all assume that. |
| Classic two-phase commit, in which each shard debits and credits on the decision | Not built. It saves two commits, but the reconciliation matches a credit by the time in the payer's record, which the payer would not know. |
| One ordinary saga per leg with a `commit` step, and a coordinator | Chosen. Fees, limits, both approvals, refunds and loss repair needed no code for groups. |

The engine's pivot already gave the timer rule: `commit` is the pivot of every leg but the first, whose deadline is therefore the group's. A leg that lists
`resolve_payee` would wait with five stamps and add 16 bytes to the row of every saga, so it does not list that step.

## Cuts

A multi-account read covers only the shards of its accounts, often without the coordinator.

| Option | Why not |
|---|---|
| Cut all shards | Every read would pay for groups, and need every shard. |
| Retry a cut that shows a partial group | Starves on an account that is always in some group. |
| Wait for the decision, and compare cut numbers | A bank's slow endpoint would block another bank's reads for up to 25 s. |

Instead each shard keeps a branch from before the commit until every leg has ended. Any applied movement proves the commit, and causality then guarantees that the
cut has the other branches. The first version copied every branch for audits and positions too, so waiting groups taxed everybody. Those cuts include the coordinator,
and now copy only committed groups.

A multi-account read still copied every branch of its accounts, at every cut and on the apply thread, and another bank could hold 65,000 of them open. It now reports only
committed ones, and keeps a reference to the immutable map of all. One more round then fetches the undecided branches of the groups that another shard reported. Filtering by the
group's accounts instead would fail as soon as a group pays two of those that are read. In one run each on a busy host, another bank sent 20,000 groups that waited
for its endpoint, twice. Reads of their two payees then had a median of 3,355 and 191 ms before the change, and of 223 and 224 ms after it. The number that was still open was not recorded.

## Capacity

The first limit was per shard, checked when a branch opened. Files sent to a 20-shard local cluster showed that this turns load into declines. Each coordinator now keeps
to 1/shards of what a participant may use on another shard. One run each, on a host with a load average of 40 to 70:

| File | Limit per shard | Limit per pair of shards |
|---|---|---|
| 60,000 splits with one common payee | 4,161 compensated, 20.1 s | All completed, 10.5 s |
| 1,000 groups of 100 payers to one payee | 650 compensated, 5.5 s | All completed, 6.7 s |
| 600 groups of one payer to 100 payees | All completed, 6.1 s | All completed, 3.9 s |

Retrying a refused branch was rejected: groups would hold capacity while they wait for more, and each waiting group would send messages without pause.

## What the checks detect

Each mechanism was removed in turn, and 100 simulator seeds were run.

| Removed | Failed seeds |
|---|---|
| The commit waits for every vote | 64 |
| A cut applies one shard's knowledge of the commit to the others | 32. `verify` reported 47 violations of its group check in 15 s. |
| A credit counts as knowledge of the commit | 4 |
| A cut waits for the movements that it counted | 2 |
| A leg that has voted has no timer | 1 |
| The commit waits for the branch of a shard with only a payee | 0. It needs one slow channel, so `TransferGroupTest` scripts it. |

The simulator found one real fault in groups: a payee's bank saw a leg's credit entry and then got 404 for the leg. A read waited for the credit's reply only if
the payee's participant was unknown, and a leg knows it earlier.

## Forced recovery

Presuming an abort for an unknown group is wrong if the coordinator has already ended it, and starting a lost group again would pay its surviving legs twice without any listed loss.
So the two shards first exchange the commits in their histories. A surviving leg of a lost group is remembered under its key hash, which a retry derives again.
Timers wait at most 4 s for the reconciliation, so a group can still end with differing legs. It then says `lost_in_recovery`.

Such a group is not repaired automatically. A lost leg's terms can be gone with its shard, and its reservation is, so paying it again could fail or take money that has been
promised since. Reversing the paid legs would debit payees that have been told `credited`. Waiting for every peer would break P4 while one is down. A retry by the
payer's bank repairs a lost group, and the answer names the legs in the other cases.

One loss was repairable. A transfer that was rolled back to before it asked the payee's bank was completed from its surviving credit, but sent no `credited`. It does now.

## Latency

A split takes five commits, and a group with payers on several shards takes nine, where a transfer takes three. These are single 10 s runs of 10,000 legs/s from one Java client,
between 20,000 accounts without approval endpoints. The cluster was `dev up --nodes-per-site 1 --shards 20`, on a 32-core host with a load average of 43 from other work.

| Request | p50, ms | p99, ms |
|---|---|---|
| Transfer | 269 | 397 |
| Split of 2 legs; of 100 | 468; 476 | 634; 617 |
| 2 legs with different payers; 100 | 770; 974 | 1,036; 1,247 |
