# Reconciling channels after a shard loses entries

## Problem

A forced recovery rolls back some shards and not others. The channels assume that this never happens. A rolled-back sender reuses sequences
that the receiver has applied, so new credits are dropped as duplicates. A rolled-back receiver waits for messages that the sender has
trimmed. Sagas stayed open for ever, and the audit waited for them and gave no verdict.

## Options

These were compared by counterexample. Only the last was built.

| Option | Why not, or why |
|---|---|
| Roll every shard back to a consistent cut | Discards acknowledged writes of shards that lost nothing. |
| Trim a message only when all five replicas of its receiver have it | Unbounded while a site is down, which is when it is needed. |
| Running totals of money per channel | Gives the amount that was lost, but cannot tell whether one saga was credited. It is used for swept fees, which have no history record. |
| Reset every channel at each generation | Simplest, but every power loss would scan history for 3,600 pairs of shards. |
| Suspend, compare positions, and compare histories only after a loss (chosen) | Costs the normal path one bit test per message and one marker per channel and epoch. |

The payee's history already has every credit with its transfer id and time, and the payer's record of a transfer has the same time. The loss
is therefore the difference of two lists over one window of one clock. Credits are matched by the key's hash and not by id, so a client's
retry of a forgotten transfer debits the payer and does not credit the payee again.

After the comparison both channels jump by 2^32. Messages of the abandoned log that are still in an inbox then count as duplicates, and no
message needs a generation.

## What the simulator found

The first version compared only sequences. In 27 of 400 seeds a forced recovery committed entries that a lost leader had overwritten: the
survivors held an old leader's uncommitted tail. The log is then not a prefix of the lost one, and one sequence can stand for two different
messages. Two changes followed. A channel now marks each epoch of its sender, and a replica sends nothing while it applies the entries that
only a new generation has committed.

## Limits

- A credit that the payee's shard lost is listed, not repeated: its account may be lost too, and the bank may have reconciled already.
- Writes within one shard leave no trace elsewhere. The audit reports only the time in which they may have happened.
- A shard stores 100,000 unmatched credits. A retry of a further one credits the payee again.
- Issuance allowance that was in transit is not reconciled, so the cap of 2^53 per currency becomes inexact.
- A settings change that the control shard accepts in the second before it recovers newer settings from another shard is replaced by those.
