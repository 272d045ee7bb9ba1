# Net debit caps

One bank reached a net position of minus 990,000 euros, and nothing could limit that. A cap is one number per bank and currency, but the bank's accounts are on
every shard, and the largest bank pays 45% of all transfers. The cap must never be exceeded, a bank must be able to use all of it, and an ordinary payment must not wait for another
shard. [The manual](../docs/caps.md) has the rules, and [the engine's page](../docs/internals/state-machine.md#net-debit-caps) the messages.

## Options

| Option | Outcome |
|---|---|
| One counter per bank, asked by every payment | Not built. It adds two commits, about 170 ms, to each payment, and puts 45% of them on one shard. |
| A fixed part of the cap per shard | Not built. With 60 shards no payment could exceed 1.7% of the headroom. |
| The issuance pool's recall before each decline | Not built. A bank at its cap would keep two messages per shard in flight all the time. |
| **Allowances around a common target, which the pool lowers to 0 before it declines** | Built. A decline can overlook the receipts that are still in a channel. |

## Decisions within that design

**Receipts count on the payer's shard.** The first plan added allowance where a credit is applied. Every credit would then need its payer's participant, to tell a payment
within one bank, and the stored positions, which count both sides on the payer's shard, would not give a shard's net debit. Allowance is the same wherever it lies, so the settling command
now adds it for the payee's bank. No credit changed, irrevocable credits and replies work alike, and the positions of levels 3 and 4 are the exposure without a migration.

**One hook instead of a compensation per path.** A saga ends or skips steps in many ways, most of them after a forced recovery. `reserve_cap` therefore only checks, and `SagaTable.storeSaga` derives every change of
an allowance from the saga's previous and new row. A repair that skips the step makes the allowance negative, which the next exchange takes to the pool.

**The pool stores each shard's part.** With one sum, a reset of one channel needs a recount of all shards, and a recovery resets up to S channels per shard: S² messages per cap. With one number per shard, it recounts only that
peer. A restore needs no recount at all, because its cut has the messages in transit.

**An undecided claim waits at its shard.** Answering `retry` repeats at every round trip for as long as one shard is unavailable, for every bank at its cap. The pool now remembers the waiting shards and their smallest
amount, and asks again when that fits or the round is complete. A denied refill is not repeated either.

**The payee's participant is part of the step.** A separate `resolve_payee` before the approvals would have shown a hold to its payee's bank too early, and needed a fifth stamp in every saga's row. The step sends
its own query if the payee is not attested, and is listed with the stamp of the saga's start. Reserving first and releasing once the payee turns out to be the same bank's would save that round trip, but
could decline a payment because of one that does not count.

**A waiter can be too late.** If the pool is on the payer's own shard, the command that starts a saga can also end it, before the replica has registered the client's wait. `CapReservations.finishWrite` replaces that result.

## Cost in the engine

`CapBenchmark` applies attested transfers between 3,000 Zipf-distributed banks on one thread, with 80 ms per message. A half-used cap leaves 300 s of a bank's debits, and an exhausted one 1 s. Each row is the last four of five
rounds of 2 M transfers, in one process. The counts are exact. The host had a load of about 70 on 32 cores, so the times are only indicative.

| Shards, transfers/s | Caps | Messages of caps per transfer | Waited | Declined | Allocated | CPU per replica |
|---|---|---|---|---|---|---|
| 60, 100,000 | None | 0 | 0 | 0 | 485-489 B | 2.0-2.1 µs |
| | Half-used | 0.025-0.027 | 0.42-0.43% | 0 | 461-465 B | 1.8-2.5 µs |
| | Exhausted | 0.43-0.59 | 10.4-10.8% | 0.16-0.25% | 707-750 B | 3.2-3.7 µs |
| 600, 600,000 | None | 0 | 0 | 0 | 474-482 B | 2.4-2.7 µs |
| | Half-used | 0.034-0.036 | 0.63-0.65% | 0 | 458-466 B | 2.8-3.1 µs |

The payments that wait at a half-used cap are those of the smallest banks, whose headroom is a few payments per shard. Setting 3,000 caps takes five messages per cap and shard: 9 M, and 7.5 s of CPU time, at 600 shards.

## Cost in `scheme`

The target, a loss of at most 5% of the highest rate, is [not decided](iso20022-costs.md#windows-and-caps). At c5ad594e, where [only half of the banks got their caps](bugs/F532-iso20022-workload-collapses.md), three runs without caps alternated with three of `--caps half-used`, on an idle 32-core host:

    bin/sagaledger bench --workload scheme --nodes-per-site 1 --accounts 500000 --rate 30000 --warmup-s 18 --duration-s 10 --check-fraction 0.002

I gave each run 85 s, which was too little. That ended every capped run in its final checks, before its report, and one of `--caps exhausted` printed no report either. Without caps, p99 was 472 to 480 ms at 619 to 660 µs per payment.
The host's CPU time for a whole run was 1,012 to 1,046 s without caps, and 1,016 to 1,097 s with them, including the creation of 1,000 caps but not the end of the checks.

## Checks

Seven deliberate faults each failed the engine's tests: an exchange that keeps half of what it returns, a decline before all shards have confirmed, spending receipts above the cap, using an allowance of the previous cap, granting
during a recovery, a recount without the sagas in flight, and the late waiter above.

Neither the simulator nor `verify` judges a single decline during a run, because a fault can delay a receipt without a bound. 180 simulator seeds passed, about half of them with caps, and 8 of 10 failed when an exchange kept a sixteenth of what it returned. Both tools end by paying exactly the headroom, which fails after any lost or duplicated allowance.
