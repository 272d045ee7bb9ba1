# Repeated posts, replays and small costs in `scheme`

## Problem

On one host, [`scheme`](scheme-streams-and-faults.md) had a p99 of 530, 597 and 1,008 ms at 30,000, 45,000 and 60,000/s, against a target of 500 ms at 100,000/s. Its slowest payment took 4.2 s while a site died and returned,
against a bound of 2 s. On 5 x 10 machines at 600,000/s, some event streams were 15 to 20 s late.

## A site's loss and return

An endpoint answers a post with its last decision. A new owner repeated its requests in groups of 64 ms of their deadlines, and three things followed from that. All three were found in the code, and were not measured apart.

| Cause | Change, in `64023ccd` |
|---|---|
| A group had lines of about four earlier posts, and waited for the slowest. | A group is one log entry of one shard, which was first sent in one post. Beyond 512 open groups per worker and endpoint, it is 64 ms again. |
| At a site's return, its groups exceeded the 128 open posts of an endpoint, by calculation threefold, so new requests waited too. | Groups have a limit of 1,024 of their own, start at 16 per 5 ms, and do not lengthen the interval of other posts. |
| Groups that were already decided returned at once. That lowered the endpoint's estimated answer time, so its ordinary posts became overdue. | They are no samples. |

A bank pays for this with a burst of connections. Two designs without it were rejected by reasoning. Splitting a group only once it is late adds that wait to a delay that has no slack. Letting the previous owner
report which lines were answered works only while that owner lives.

One traced run had 5 x 1 nodes on 16 cores, 200 banks and 5,000/s. The slowest payment of the other sites took **1,968 ms**, and none after the site's return took over 1.6 s. The slowest ones were all due just as the site died:

| ms after the site's death | |
|---|---|
| The new owners have their shards | 975 |
| The banks that pull have the repeated requests | 1,020 to 1,210 |
| The largest endpoint has them | 1,130 to 1,390 |
| The payers have the outcomes | 1,600 to 1,770 |

On the same cores, 5 x 2 nodes at 7,000/s had a slowest of 2,339 ms, while the generator was up to 400 ms behind as its banks reconnected.

At 30,000/s on 5 x 3 nodes of one 32-core host, at `28e3dacc`, **the slowest took 3.7 s, so the bound is still missed.** About 2,200 payments took over 1.9 s, all around the death. The shards had owners after 897 ms, but
payments that arrived then were first posted up to 2.5 s later, whether their banks pull or not, and the reads' p99 of the whole run was 1.7 s. The host had 28 of 32 cores busy on average. That the failover of half of all
requests overloads it is an inference from those figures.

## A silent bank

In the same run the largest bank was then silent for 15 s. Meanwhile 64 payments between other banks took over 1.9 s:

| Payments | Slowest | Cause |
|---|---|---|
| 49 | 3.4 s | They waited in the generator for a connection. The slowest were all of one small bank, whose pool has 22 by calculation, and nine of ten requests wait for the silent bank. |
| 15 | 6.5 s | **Not found.** The slowest two to one endpoint were posted in time, and ended together 2.9 s late. |

## Late events

A stream whose client pauses for 300 ms becomes a replay. That read 256 events of a shard per round trip, in one queue with its participant's pages of entries, whose p50 was 6.5 s at one generator. The largest bank had 4,000 new events/s per shard, so such a
replay could not catch up. Since `3dfa6a83` it has a queue of its own and pages of 1,024. This is the code's explanation: no run traced a late stream, and the generator with the latest one also had 3 to 4 cores of steal.

A stream still stays behind while its node refuses the same bank's payments. In an overload of 5 x 1 nodes, the events' p99 was 26 s before this change and 24 s after it.

## CPU time

Shares of the nodes' CPU time or allocation, from one profile before and one after. Both had 5 x 1 nodes on 16 cores of a busy host, which finished 25,000 of 30,000/s.

| Change | Before; after |
|---|---|
| Netty no longer visits every open HTTP/2 stream when a socket becomes writable. | 1.2; 0% |
| Tokens are found in a hash map per version of the settings. | All searches of the settings: 0.8; 0.6% |
| A message stream keeps a buffer that it needs. | Allocation: 1.8; 0% |
| A history block's successor has the size of its predecessor's records. | Allocation: 10.0; 8.3% |
| The generator acknowledges after 50 ms, like the Java client. This saves real banks nothing. | Acknowledgements per payment: 0.19; 0.08 |
| A read by key stops at its newest match. | No change with a history of one minute. The probes of older runs took 1.2% on machines. |
| The API threads' interval follows the requests of the last 350 ms, instead of all that wait for a bank. **Built in `aa20d2d9` and removed.** | By calculation it fell from 7.6 to 4 ms in the busiest site at 30,000/s, but [the p99 rose](#the-apis-interval). |
| Notices are prefetched before their removal. **Built in `ee558348` and removed.** | 2.9; 2.8% |

Together a payment cost the nodes 385 and then 365 us, which is within the noise of that host. Its allocation stayed at 76 kB, and the generator's cost at 105 us.

**Wrong guesses:** that fewer acknowledgements would shrink the HTTP/1.1 writes, whose share went from 6.2 to 6.7% together with the shorter interval; and that the event feed, the lines to the relays or the pages of entries were large items. Each takes 2 to 4%.

## One host, at `1081c015`

One run on 5 x 3 nodes of an idle 32-core host, with at most 0.1 cores of steal, no miss and no violation. The build also has other changes than those of this page.

    bin/sagaledger bench --workload scheme --accounts 2000000 --check-fraction 0.002 --rate 20000,30000,45000,60000 --warmup-s 11 --duration-s 10

| Per second | 20,000 | 30,000 | 45,000 | 60,000 |
|---|---|---|---|---|
| p50 / p99, ms; the network's limit is 260 / 362 | 363 / 514 | 377 / 524 | 469 / 649 | 722 / 1,254 |
| p99 of the earlier build, on another such host | | 530 | 597 | 1,008 |
| p99 of the events; of the generator's lag | 383; 12 | 385; 11 | 518; 24 | 2,242; 111 |
| Cores; us per payment | 25.1; 1,249 | 25.8; 868 | 27.9; 616 | 29.7; 501 |
| Of which the cycle and the workers; the API; the generator | 420; 277; 224 | 322; 197; 137 | 239; 142; 95 | 193; 110; 76 |
| The cycle and the workers: computing; waiting for a core, % | 17; 7 | 20; 8 | 22; 18 | 24; 27 |
| Wait for an entry; channel hop, mean in ms | 5; 4 | 6; 4 | 10; 7 | 14; 13 |

**No rate met the p99 of 500 ms, and these changes show no gain on one host.** The two higher rates were slower than before. The builds did not alternate, so the cause is unknown; the API's shorter interval is a suspect.
At `28e3dacc`, a run at 80,000/s finished 55,000 to 59,000/s with the generator 1 to 4 s behind, and was stopped before its checks. 100,000/s was not run.

At 15,000/s, with `--fault 2:kill:s1 --fault 8:restart:s1 --fault 21:silence=15:b1`, the slowest unaffected payment took **1,940 ms** at the site's death, less than 1.9 s at its return, and 2,404 ms during the silence. Ten took over 1.9 s then, and at most three over 2 s. None was a miss.

## The API's interval

`b2296278` ran three times with and without `aa20d2d9`, alternately, on an idle 32-core host. No run had a miss or a violation, and only the last had over 0.1 cores of steal.

    bin/sagaledger bench --workload scheme --accounts 500000 --check-fraction 0.002 --rate 30000,45000 --warmup-s 14 --duration-s 10

| The interval follows | p50 / p99 at 30,000/s, ms | At 45,000/s | us per payment there |
|---|---|---|---|
| The open requests | 382 / 529, 368 / 512, 364 / 503 | 416 / 583, 415 / 579, 420 / 594 | 588, 581, 595 |
| The recent requests | 380 / 540, 395 / 553, 386 / 552 | 419 / 584, 421 / 592, 623 / 1,008 | 585, 584, 610 |

The shorter interval was slower in every pair at 30,000/s, so it was removed. The wrong guess was that a shorter wait at the API is free on a host whose threads already wait for cores.

## What stands in the way

| Part | % of the nodes' CPU time | Why it stays |
|---|---|---|
| Apply on five replicas | 29 | At 30,000/s an entry has about six new payments, by calculation, so each table's objects miss the cache once per few commands. |
| Writes of the API | 9 | Each reaches the kernel and TLS, and a small bank's lines are too rare to share one. |
| The rest of the API | 19 | No frame of it exceeds 1.2%. |
| Other work of the workers and the cycle | 19 | |
| Posts and the relay; history reads; the collector | 6; 4; 4 | |

100,000/s leaves 300 us for the nodes and the generator together, and the network alone takes 360 to 400 ms of the p99. A busy host lengthens its cycles, so the remaining time and the CPU time are one budget.
The same code costs 279 us on 50 machines at 600,000/s, where a shard's entries are larger. [Owners in the central sites](hop-latency.md#owners-in-the-three-central-sites) would remove about 65 ms, and were rejected for other reasons.
