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
only a new generation has committed. Those seeds showed the cause but no damage, and 400 seeds pass without the two changes, so
`ForcedRecoveryScenarioTest` scripts the case.

Seed 6388 then ended with two cluster maps of version 13. The control shard had accepted a map change just after the recovery, replaced it
with the lost settings that another shard still had, and accepted a second one. Nodes compared only versions, so they never agreed again. The
control shard now holds writes until it has reconciled, and maps of one version are ordered by a checksum.

## An owner that cannot reach the peer

In seed 47 at one commit, audits failed for 30 s although three sites were healthy. An owner in a fourth site kept its quorum across a partial partition.
Its followers relayed channel messages, but not `InspectChannel`, so a channel stayed suspended. The router's failover already tried every replica of the peer.
Handing the shard over was rejected without a trial: an owner cannot tell this partition from an outage of the peer, during which every shard would keep
changing owners. Any replica may answer an inspection and a repetition is harmless, so after a failed call the owner sends `RelayInspection` to its next
follower. Each caller that cannot reach the peer costs the router's failover timeout of 4 s. `ForcedRecoveryScenarioTest` scripts the case.

## Measured

Five sites of three nodes and 60 shards ran on one shared 32-core host, whose load average was 58 to 108.

| Fault | Result |
|---|---|
| At 3,000 transfers/s, one site stays down and four, two and four others reboot | The audit, which needs every shard and channel, answered 19.8, 22.5 and 26.1 s after the processes were started. No violation. |
| The same with four sites at 10,000 transfers/s | Owners after 17 s, and the audit after 32 s. |
| At 10,000 transfers/s, 21 shards lose 8 s of entries and are forced | A deep audit answered 13 s later. It found 37,027 transfers with one side, and they explained its difference exactly. |

## Limits

- A credit that the payee's shard lost is listed, not repeated: its account may be lost too, and the bank may have reconciled already.
- Writes within one shard leave no trace elsewhere. The audit reports only the time in which they may have happened.
- A shard stores 100,000 unmatched credits. A retry of a further one credits the payee again.
- Issuance allowance that was in transit is not reconciled, so the cap of 2^53 per currency becomes inexact.
- The control shard accepts no write until it has reconciled with every shard. A first version waited only 4 s; a participant that was
  created later then got the id, and so the accounts, of a lost one.
- A lost transfer that is retried gets a new id, so refunds of the lost id that survived on another shard do not count against it.
