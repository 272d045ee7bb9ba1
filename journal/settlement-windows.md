# Settlement windows

Nothing said to which period a transfer belongs. The manual told operators to subtract two reads of the positions, but six of six such periods disagreed with the
export of those times: a cut is no point in time, and each shard has its own clock. A window had to fix that without a pause, and without a cost per transfer.

## How a stamp reaches the other shard

A receiver must open a window before it applies a message from it, or a debit could be in an earlier window than the credit that funded it. The options were compared on paper.

| Option | Cost | Result |
|---|---|---|
| The window in every channel header, beside the cut number | 1 to 3 B in each outbox record and frame, a column in each message block, and a second format of the replica runtime, which knows nothing of money | Rejected. It was the plan. |
| A field in each credit, vote and decision | New type codes for three released messages. It misses every other message that moves value, such as collected fees and a cap's allowance. | Rejected |
| One message down every channel when the sender opens a window | S² messages per close, none per transfer | Chosen |

Channels are FIFO, so that message also stamps whatever follows it. An irrevocable credit has no field for its window at all. Only the credit request of a leg has one, in spare bits
of its step column, because the leg's shard can be ahead of the coordinator's decision.

## When a window is complete

The plan was two rounds through the control shard: a shard replies once its credits are acknowledged, and all seal after the last reply. But an irrevocable credit has no reply, and the state machine
does not see acknowledgements. Instead each shard tells every other when it has drained the window. That report follows its credits in the same channel, so a shard with all reports has all credits.
A coordinator reports only after its committed groups have ended, which covers a decision in transit. The control shard takes part only at both ends.

This needs a second S² messages, unless a shard is drained when it opens the next window and sends both as one. With 600 shards that is at most 720,000 messages per close, or 1.2 s of the target's credits. It has not been measured at that size.

All four numbers of the message are watermarks, so a reconciliation only sends it again. A control shard that has lost windows learns them from the same message.

## Totals

| Option | Result |
|---|---|
| A second table beside the running positions | Two more lookups per transfer, in a table of 216 kB per shard at 3,000 banks. Rejected on paper. |
| A copy of the running positions at each cutoff, and differences | Late payments must be added to both, and counts would change the stored positions. Rejected on paper. |
| Count only in the window, and add it to the running positions when it is sealed | The same two lookups as before. A read of the positions adds the unsealed windows. Chosen. |

The method that appends a transfer's row also adds it to the totals, and moves a stamp of a sealed window to the next one. So totals equal the export by construction, also after a forced recovery,
where storing the sum on the control shard would have kept a figure that no export matches.

Each shard stores its totals in its history. The first version read them whole for any caller, so 3,000 banks that fetch a closed window would each have decoded 3,000 rows on every shard.
They are now in parts of about 64 rows, chosen by a hash of the participant.

Window 1 could have included all earlier payments, but the positions lack those of levels 1 and 2, so its totals would not have equalled its export. It opens at the upgrade.

## Cost

`DataPathBenchmark DIRECTORY 80 5`, rounds 3 to 5 of three alternating runs, on a shared 32-core host at a load average of 50 to 70. Transfers still took three commits.

| Per saga, five replicas | Before (4c2a8b18) | With windows (92169cc8) |
|---|---|---|
| CPU time, median and range | 23.1 µs (22.8 to 23.7) | 23.7 µs (22.1 to 25.5) |
| Allocated | 6,818 to 7,067 B | 6,598 to 7,025 B |
| Log | 50 B | 50 B |
| History files, in each run | 380,108,800 B | 380,119,040 B |

The host's noise exceeds any difference in CPU time. The files grow in steps of about 2.6 B per transfer and replica, so they only bound the cost. By the format, the window is a constant column of about 2 B in each
section of a block, or 0.05 B per transfer. A settle entry takes it from its transfer.

`bench --workload scheme --participants 1000 --shards 20 --nodes-per-site 1 --rate 1500 --close-windows-s 3` on the same host closed a window in 826 ms (p50; at most 1,581), with the read of its positions and WAN delays.
All 11 windows, with 31,802 payments, equalled their exports.

## What the checks found

The simulator passed 250 seeds before transfers took two commits, and 60 afterwards. To see that its checks can fail, one rule at a time was removed:

| Without | Failing seeds of 16 |
|---|---|
| The credit's window from its channel | 10 |
| The wait for sagas | 9 |
| The wait for the other shards' reports | 8 |
| The message on opening a window | 3 |
| The wait for committed groups | 0; 4 cases of `WindowTest` fail |
| The decision's window for legs | 0; 7 cases of `WindowTest` fail |

A seed completes about two groups, so the simulator rarely has one in transit at a close.

Wrong guesses:

- That every completed transfer counts. The retry of a lost debit that the operator has booked moves no money and never counted in the positions, so it has no window.
- That a transfer is always read from its row. The receipt of a loss's booking rebuilds its response, and lacked the window until `LossTest` compared the two.
- That a requested forced recovery happens. In one seed the absent nodes returned first, and the check wrongly expected a mark. It now requires marks exactly if a recovery ran.
- That the order of a hash set is the same for equal contents. HPPC varies it by instance, so a participant's position rows made two runs of one seed differ. They are sorted now.

## Lost ids

A restore, or a forced recovery from sites that missed several closes, leaves no replica that knows the lost ids. They were used again without a mark.

| Option | Result |
|---|---|
| Skip every id that a limited rate of closes could have used, as transfer sequences do | Not built. The control shard's last entry can be days old without any loss, so one close per second would skip 86,400 ids a day, and each must be readable. |
| Answer a close only once all five sites have it | Not built. One absent site would stop settlement. |
| **Let the first close name the highest id that the operator has seen** | Chosen. A job that simply continues with its next id gets it too, where it got 404. An operator who closes the open window first still reuses ids. |
