# Channels whose cost follows the traffic

A cluster of five nodes with 600 shards completed under a tenth of what one with 60 did, and lost its majority without a fault.

## How we knew

The load is 150,000 plain transfers/s for 24 s, among 200,000 accounts, on five nodes that share ten cores with the generator. At 600 shards there are 360,000 channels,
so each carries about one message per second, and nearly every message is on a channel that was idle.

A profile of one node of 0.4.0, at 40,000/s, had 51% of its samples in the package `channel`:

| Share | Work |
|---|---|
| 27% | Visiting every unconfirmed pair each 20 ms. A pair stayed unconfirmed until a reverse message or a probe, so up to 700 ms after it had been applied. |
| 18% | Messages between workers, mostly offers and probes. An overdue pair was offered by four followers every 100 ms. |
| 5% | The followers' scans of stalled pairs |

All three grow with the latency, so a slow cluster became slower.

## The design

| Question | Options | Choice |
|---|---|---|
| Who notices a missing message | The destination's follower, from announcements, as before. Or the source, from the destination's positions. | The source. Every source replica needs the positions anyway, to learn promptly what a destination has committed. Announcements would then double the rows. |
| Who gets the messages | A subscription per pair, as before. Or a hint of the owner's site, per destination and worker. | The hint. It travels with the positions, and a stale one costs one probe. |
| What is relayed | One pair, as before. Or one source, for all owners in a site. | The source. A replica fails as a whole, and at one message per second each pair would wait for its own 290 ms. Followers now keep no state. |
| Whether a relay passes a follower | The source could send straight to the owner's site. | It passes the follower, because some partitions leave only the links within a shard and within one site. |
| What the owner does with a full entry | A queue per source, as before. Or it proposes the entry. | It proposes. The queues were drained from source 0 upwards, so they could starve the high sources. Without a lease, or with 24 MiB unapplied, it drops messages and asks again. |
| What trims an outbox | Reverse messages, as before. Or a vector that the source's owner logs. | The vector, twice a second, so that a channel without replies is trimmed too. It costs about 4 B per channel that has changed. |
| How the log stores a message | The frame's bytes. Or columns, as before. | Columns, because bytes on disk limit the rate. The owner reads a message's fields straight from the frame into them. |

A pair has 40 B of replicated counters and 20 B of others, besides two references for its suspension. The four counters that a message touches are adjacent.

### Three traps of logged acknowledgements

A message's acknowledgement was ordered with everything else in the reverse channel, and three rules relied on that without saying so.

1. **Cuts.** A cut finds the messages in transit in the outbox. A destination can apply a message after its cut, and the source could trim it before its own. Positions therefore carry the cut number, and the owner logs that first.
2. **Lost messages.** A destination that forgot a trimmed message had also forgotten the message that acknowledged it, which is how the loss showed. From level 5, a suspension moves its origin to the trimmed sequence, which shows the loss without a new field.
3. **Resumptions.** A destination that resumes first reports a sequence that is 2^32 higher, although it may lack the last messages. The source ignores such a jump.

`ChannelExchangeTest` and `ChannelControlTest` have a test for each.

## Results

Each cluster had ten cores of a 32-core machine, and up to three ran at once. Old and new alternated.

| Transfers/s at 150,000 offered, three runs | 0.4.0 | `0cc856e3` |
|---|---|---|
| 60 shards | 116,862 (while the host took CPU time away); 150,092; 150,411 | 150,018; 150,174; 149,385 |
| 600 shards | 864; 8,213; 12,484 | 84,082; 94,020; 84,516 |
| Errors other than 429 at 600 shards | 1,362 to 20,550, and up to 667,629 unanswered | None |

One run of `6314c601`, which also has the changes to the owner's entries and the cycles, finished 150,148/s with 60 shards (p99 445 ms, 6.1 cores) and 128,419/s with 600 (p99 5.5 s, 8.2 cores, only 429).
That is 86%, but the first figure is the offered rate and not a capacity.

`0cc856e3` has the new channels, the limit on probes and the timers in turns. The changes were not timed one by one. Their shares in profiles of one node with 600 shards, on a busy host:

| Change | Before | After |
|---|---|---|
| Counters, deadline queues and rows | 51% in `channel`; 10,000/s of 40,000 offered | 35%; 24,000/s of 60,000 |
| The limit on probes, with the next row | 35% | 17%; all of 60,000/s |
| Timers in turns, and consensus flushes only the groups with input | Workers' ticks without the channels: 6%. Five idle nodes: 2.1 cores. | 4% at most; 1.7 cores |
| Health is published at ticks, not after each acknowledgement | 5% | Not profiled |
| The entry interval grows by 80 µs per replica of a worker | | Not profiled. It adds about 12 ms to each commit of a busy shard at 300 replicas per worker, and nothing below 13. |

## Wrong guesses and failures

- **Deadline queues would suffice.** With them, an overloaded node still spent 35% in the channels, because every message was overdue and caused a probe and four offers. A worker now sends at most 256 first and 256 repeated probes per tick. Most of
  the waiting messages are confirmed before their turn. The cost: where a worker has hundreds of replicas, a relay can start later, and a blocked destination is refused later than after 4 s.
  A timeout that follows the median latency was not built, because one stalled channel would raise it in a quiet cluster.
- **Positions are harmless on any link.** They made a scenario fail. Frames that a partition had lost were reported only at the next ping, which interrupted the unrelated write that caused the ping. A worker now reports a loss as soon as it declares it.
- **The channels were the only quadratic part.** Each replica also summed the memory of all others four times a second (3 to 5% of a node), and each routed call read all replicas of its worker while they were degraded (13% of a starved node).
