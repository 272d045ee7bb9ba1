# Late events and slow payments in `scheme`

## Problem

[`scheme`](scheme-throughput.md) delivered some events 9 s late at 60,000/s, and 47 s late on machines. Its slowest payment took 5.1 s while a site died and returned, and 4.0 s while the largest bank was silent; the target for both is a delay of 2 s.
It also misses its target of 100,000/s with a p99 of 500 ms.

## The profile is flat

Three nodes and one generator of 5 x 10 machines at 300,000/s offered, before the changes below:

| Part | % of their CPU time | Largest items |
|---|---|---|
| API | 25 | TLS and socket writes 6, HTTP decoding with its handlers 6, results 5 |
| Apply | 15 | Verdicts 5, new sagas 2 |
| Other work of the workers | 14 | Frames from peers 3, lines to the relays 1.5 |
| Peer sockets and consensus | 9 | |
| History reads | 7.5 | Event scans 3.3, entry pages 3 |
| Posts and the relay | 5 | |
| The generator | 12 | |

No item of one class exceeds 4%. At 100,000/s on those machines the p50 was 415 ms against the network's 254 ms for three commits. A payment makes about nine hops within a site, which took 7 ms each.
What stands in the way of the target on one host is therefore the number of socket writes, hops and cycles per payment. None of the changes below reduces it much.

## Events

| Cause | Evidence | Change |
|---|---|---|
| A client that was reading, but 300 ms behind, became a replay. Its buffers were discarded after 1 s, so a gap that took longer to read never closed. | The code. No run traced the late stream. | A reading client may be 3 s behind, and buffers last 10 s while memory is plentiful. |
| Every feed and every replay scanned all transfers. | In an overload of 5 x 1 nodes, those scans took 13% of the CPU time. | The feeds leave 16 B per event in a `RecentEventIndex` for 20 s. In its test, a replay examines only its own events in the indexed part. |
| Each scan read and decoded stored blocks, because 200 B of text fill a block after 36 transfers. | History reads allocated 64 kB per payment on 5 x 2 nodes. | The last 500 ms of blocks stay unencoded while a feed follows. With the index, all storage threads allocated 16 kB on 5 x 1 nodes, which have half as many feeds. |
| One stream had all of the largest bank's events. | | `bench` uses a partition per 40,000 events/s. |

The first version of the unencoded blocks copied each one, beside a successor of twice the needed size. That was 17% of all allocation. A block is now handed over, and its successor has an eighth to spare.

Sharing decoded transfers between the feeds was rejected by calculation: every replica would decode every transfer, five times in all instead of twice. A summary of the participants in each stored block would also help old replays, but costs stored bytes.

## A silent bank

A small bank's request waits for all of its payments, and nine of ten have one to the largest bank. By calculation, 15 s of such requests exhaust its pool of connections, so that its other payments wait. A silent bank went offline only after 15 s:
its streams closed after 10 s, and it then had none for 5 s. A stream on which a line is overdue and nothing is acknowledged no longer counts, so that takes 6 s. A bank that is only behind stays online.

## A site's loss and return

An endpoint answers a post when it has decided all of its lines. A new owner's repeated requests shared posts with new payments, and so waited for a whole new delay of up to 4 s. They are now posted alone, in groups of 64 ms of their deadlines,
if the endpoint takes 500 ms or more. An endpoint that answers `pending` at once keeps the large posts that a takeover of 300,000 sagas needs.

**Wrong guess:** that only the loss mattered. A trace found most slow payments at the site's return, when a new process takes its shards back before it has timed any response.

A group still joins lines of about four earlier posts, and waits for the slowest. Exact groups would keep about 140 posts open per relay for the second largest bank, by calculation, and the limit is 128. Payments to banks that pull were never among the slow ones.

## Smaller changes

None was measured alone. The share is that of the frames that it touches, in a profile from before.

| Change | Share of the nodes' CPU time |
|---|---|
| HTTP/2 is not flushed after each read, but with the iteration's results | 0.8% |
| A blob changes its table's free list once, instead of once per 24 B | About 2% |
| One thread posts per four cores, every 2 ms instead of two every 1 ms | 1% |
| The generator keeps idle HTTP/1.1 connections for 20 s instead of 5 s | 0.8% in handshakes |

Deferring the results of acknowledgements would save about 1%, by estimate, and would slow a client that waits for them. It was not built.

## Results

**None of this was measured on a quiet 32-core host, so neither the rate at a p99 of 500 ms nor the events' lag at 60,000/s is known for these changes.** The runs below had 5 x 1 nodes on ten cores of a host with a load average of 50 to 250.

`scheme` with 300 banks at 3,000/s, while s1 was killed and restarted and the largest bank then was silent. One run each, without a violation. The payments at other sites and between other banks had no miss:

| Build | p50 / p99, ms | Slowest at the loss | At the return | During the silence |
|---|---|---|---|---|
| `cb536aee`: groups of 128 ms, and none on a node that has just returned | 353 / 853 | 2.8 s | 3.2 s | Below 1.9 s |
| `a4186d60`, on a busier host | 560 / 1,541 | 2.8 s in the whole run | | |

An undisturbed payment takes up to 0.5 s, so **the loss of a site still misses the bound of 2 s**, by about 0.3 s. The earlier 5.1 and 4.0 s were at ten times the rate, and are no baseline for these.

60,000 plain transfers/s among 256 banks at `a4186d60`, alternately without streams and with one per bank, for 8 s each:

| | Without streams | With streams |
|---|---|---|
| Refused | 0, 0, 0 | 0, 0, 0 |
| Payments' p99, ms | 643, 349, 613 | 468, 527, 623 |
| Events' p50; p99, ms | | 320, 330, 372; 504, 563, 653 |
| Cores of all read threads | | 0.12, 0.13, 0.14 |

The host's noise exceeds the streams' effect on the payments. The events' p99 was about 35 ms above the payments', because an event waits for the same commit of the credit, and missed 500 ms in all three.
