# Barriers and recovery for irrevocable credits

## The problem

With two commits, the payer's shard settles on an attestation and sends a credit that cannot be refused. A model of the protocol shows money reaching a closed account without a fence,
without a reply from every shard, or with a check only at the saga's start. The model has no suspension and no forced recovery.

## Closures

| Question | Choice | Rejected, and not built |
|---|---|---|
| How a closure waits | The replica submits it again at each tick. Every attempt passes the deadline, the key, `If-Match` and the rule for overtaken updates, so none of them changed. | Storing it and applying it with the last reply. That saves two to six log records and half a commit, but needs reserved keys, a timer and a second path for each of those rules. |
| What a waiting saga remembers | One bit. Each bucket stores the last saga sequence at its barrier. | The barrier number, for which the saga's row has no room |
| A suspension or a new credit approval | A barrier with an empty mask from each *payer's* shard, which reads those settings itself | A full mask from each payee's shard, as first designed. It would send every waiting saga and cached attestation to the slow path. |
| Signing off | No barrier. It promises nothing about earlier transfers. | A barrier, with which one bank could cause two messages per pair of shards at will |
| Barrier numbers that go back after a recovery | The reply to the repeated barrier replaces the minimums | Jumping to a multiple of the generation, as other counters do. Every logged attestation would then have a 7-byte number. |

The first design forgot the shard itself: a hold uses an attestation for a payee of its own shard too, and would have become `held` for a closed account.

These are single runs of five nodes on one host, with the links' usual delays. The first had 12 cores to itself. The second shared 20 cores at a load average of 70, and had 3,000 transfers/s beside the closures. Both deep audits balanced.

| Update | Freeze | Closure | Closure on the busy host |
|---|---|---|---|
| One at a time, median and maximum of 30 | 110 and 165 ms | 324 and 506 ms | 397 and 751 ms |
| A batch of 1,000 | 0.2 s | 1.2 s | 1.5 s |
| A batch of 50,000 | 0.9 s | 1.7 s | 2.6 s |
| A batch of 300,000; on the busy host 200,000 | 4.6 s | 7.1 s | 10.9 s, and 117 got 503 after their deadline |

A batch takes about a second at least, because its first closure sends a barrier alone, and the others wait 500 ms for the next.

A closure needs every shard within its 4 s, so one site's fault could have failed those of the other sites. Four sites sent 30 closures/s while the fifth was killed, paused, cut off,
lost 20% of its packets, had 0.5 Mbit/s or 200 ms more delay, each for about 8 s. All 3,960 succeeded. The slowest took 1.7 s, and the slowest of as many freezes 0.8 s.

## Forced recovery

Reconciliation compares two histories from 60 s before the divergence or the oldest open saga. An irrevocable credit has no saga. One that waited in its channel for longer, and was then
discarded or lost, would have vanished without a line in the audit. The design had not foreseen this.

| Option | Result |
|---|---|
| The oldest credit in the outbox | Misses one that the payee's shard applied late, acknowledged, and then lost |
| Also the age of each acknowledged credit | Needs a hook in the channels, and fails if the payee shard's clock is ahead |
| **The last credit that the payee's shard has, per peer** | Chosen. Two array writes per transfer on each side, and no clock. |

A watermark alone would scan days of history for two shards that rarely pay each other. So the payer's shard also keeps its last credit and its last pause of over an hour.

The payee's entry stores the time of the settlement, as a difference. Matching by id instead would make each credit near a window's end look lost, and then repeated, and store a loss for it.

`RandomAttestedRecoveryTest` makes about ten recoveries per seed, with pauses of up to an hour. It found what the directed tests had not:

| Seeds whose audit was wrong | After |
|---|---|
| 24 of 400 | The watermarks |
| 16 of 400, and **18 of 400 without any attestation** | `MissingCredits`, with which the payee's shard remembers what the payer's shard has listed |
| 1 of 2,000 | Starting the first window at the peer's later gaps, and at the recent losses that rest on a credit |
| 0 of 8,000 | Distrusting the last sent credit once the shard has forgotten one |

So most failures were older than this design: a shard that went back to before an earlier reconciliation forgot its findings, and the next window did not cover them.
The last rules reach back 12 hours, and never into deleted history.

The simulator then found a **double credit** that this test cannot produce, because its recoveries only truncate a log. A forced recovery can also keep the uncommitted tail of an owner that was cut off.
With three commits such an entry only started a saga, which then found the surviving credit. With an attestation it settles. If the lost epoch had settled the same key, the comparison saw one missing credit and one missing debit,
and repeated the credit. The reset now pairs the two, as a retry would. If both have one id but other terms, such as two captures of a hold, it lists both and repeats nothing.

## Removing each rule

Each of 20 mutations fails at least one test of `CreditBarrierTest`, `AttestedRecoveryTest` or the random test. They remove the fence, either validation, the barrier, one reply, the shard's own barrier,
the minimums in the snapshot, the flush, each step of a reset, the source's time, and each reason for an earlier window. Two were at first caught by nothing, and got their tests afterwards.
