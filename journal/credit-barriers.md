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

These are from one run, with five nodes on one host at a load average of 70 on 32 cores, and 3,000 transfers/s beside the batches of closures. The deep audit balanced, without a loss.

| Update | Freeze | Closure |
|---|---|---|
| One at a time, median and maximum of 30 | 119 and 176 ms | 397 and 751 ms |
| A batch of 1,000 | Not run | 1.5 s |
| A batch of 50,000 | 1.8 s | 2.6 s |
| A batch of 200,000 | Not run | 10.9 s; 117 passed their deadline and got 503 |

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

## Removing each rule

Each of 20 mutations fails at least one test of `CreditBarrierTest`, `AttestedRecoveryTest` or the random test. They remove the fence, either validation, the barrier, one reply, the shard's own barrier,
the minimums in the snapshot, the flush, each step of a reset, the source's time, and each reason for an earlier window. Two were at first caught by nothing, and got their tests afterwards.
