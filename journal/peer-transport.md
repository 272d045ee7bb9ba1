# The peer transport on lossy and full links

## Problem

On 5 x 3 machines with MTU 1500 and TLS, `f2ea448` finished 16,000 of 60,000 transfers/s at 0.1% loss and changed owners 551 times.
One CUBIC connection carried a third of what a node pair needs, and heartbeats waited behind the entries. A bandwidth cap 10% below
the need did the same. [docs/network.md](../docs/internals/network.md) describes the result, and [cluster-results.md](cluster-results.md#bad-networks)
has its figures.

## The candidates

`tools/TransportComparison.java` in `ea49122` sends the load of one node pair, 1,600 frames of 500 B per second, with TLS over a 160 ms
round trip. Each cell has three runs of 15 s on different machine pairs: the p99 of the delay above the least one, in ms, or the share
delivered where that was below 90%.

| Candidate | No loss | 0.1% | 1% | 5% | Event loop cores, sender + receiver, no loss |
|---|---|---|---|---|---|
| TCP, CUBIC | 2, 4, 4 | 41%, 50%, 1,134 | 8%, 16%, 10% | 5%, 4%, 5% | 0.12, 0.16, 0.18 |
| TCP, BBR | 333, 290, 215 | 338, 334, 267 | 456, 406, 249 | 574, 748, 2,290 | 0.12, 0.17, 0.19 |
| 16 CUBIC connections | 2, 4, 4 | 186, 194, 183 | 815, 603, 486 | 76%, 75%, 61% | 0.12, 0.17, 0.19 |
| QUIC (Netty, quiche), CUBIC | 2, 4, 5 | 159, 159, 156 | 61%, 84%, 58% | 6%, 5%, 5% | 0.23, 0.31, 0.35 |
| QUIC, BBR | 2, 4, 15 | 159, 161, 156 | 173, 251, 167 | 84%, 86%, 1,224 | 0.23, 0.31, 0.38 |
| **Sessions: TCP, then datagrams with parity** | 25, 5, no result | 29, 30, 21 | 180, 175, 175 | 298, 302, 296 | 0.28, 0.26 |

At 1% the median is 0 ms with parity, 117 to 126 ms with either BBR, and 173 to 307 ms with 16 connections. A transfer crosses about
seven links, so the median matters as much as the tail.

An earlier series had stalls of 100 to 220 ms in all candidates without loss, and lost 14 TCP runs to senders that started before their
receivers. Its heaps were not pre-touched. Its results, in the same form:

| Candidate | No loss | 0.1% | 1% | 5% |
|---|---|---|---|---|
| TCP, CUBIC | 224 | 59%, 42% | 13% | 5% |
| TCP, BBR | 369 | 186, 246 | 438, 383 | 574 |
| 16 CUBIC connections | 222 | 270, 230 | 859 | |
| QUIC, CUBIC | 225, 5,161, 5,412 | 265, 5,514, 184 | 13,010, 56%, 38% | 7%, 6%, 6% |
| QUIC, BBR | 224, 154, 108 | 251, 295, 161 | 274, 248, 180 | 277, 536, 298 |
| Sessions | 231, 153, 108 | 101, 237, 62 | 178, 172, 159 | 302, 296, 230 |

- **BBR** needs a kernel module, and drains a clean link every 10 s.
- **More connections** only move the limit, and fill a bottleneck's queue faster.
- **QUIC with BBR** is the best library. It costs twice the CPU of TCP on a clean link, cannot pass an HTTP proxy, and repairs every loss
  with a round trip.
- **Datagrams only** were not built. A default socket buffer holds about 30 ms of this traffic, so each collector pause would lose packets.
- **Sessions** won on every lossy link. Their CPU in this program was 0.17 and 0.20 cores in the earlier series, between TCP and QUIC; the
  cause of the difference is unknown. In the cluster, the peer thread uses 0.28 cores per node against 0.25 on `f2ea448`, one run each.

## Loss in the cluster

`peak` at 60,000/s with 4 M accounts, p50 / p99 in ms, one run each, all without a miss or an owner change.

| Build | No loss | 1% | 5% |
|---|---|---|---|
| `f2ea448` | 299 / 404 | | |
| First sessions | 305 / 428 | 319 / 524 | 494 / 824 |
| With debug output and a cold JVM, 0.5 M accounts | 331 / 597 | | |
| `8553544` | 303 / 414 | | |

TCP's count of retransmissions was a poor signal of loss: probes after late acknowledgements moved clean links to datagrams. A loss now
also needs a change of the slow-start threshold.

## A full link

Each node could send 6.5 Mbit/s to each other site. The pairs need 4.9 to 9.5, on average 7.3. The bottleneck queues 50 ms. Each row adds
to those above it. One machine had 2.4 cores of steal in the last run before it was replaced, and probably in the earlier ones, so **the
rows do not isolate their changes**.

| Change | Transfers/s | Owner changes |
|---|---|---|
| Heartbeats as datagrams; the window shrinks at 50 ms of queue | About 5,000, and no recovery after the load ended | 0 on the two nodes checked |
| One resend per channel at a time; the backlog drives admission | 21,153 | 8 |
| A loss behind a 10 ms queue also shrinks the window | 27,221 | 0 |
| Larger frames for a while after a backlog; no parity on a full link | 33,173; 29,984; 34,706 | 0 |
| The window follows the recent peak rate; lower admission gains | 33,208 | 0 |
| One-way queue delay; compression | 38,330 | 0 |
| The same on a replacement machine | 59,988 | 0 |

- The first collapse sustained itself. The likely cause: followers resent every unapplied channel message twice a second, into the same full link.
- The round trip was the wrong measure. With both directions full, the queue of the acknowledgements held a link at 70% of its capacity.
- A window that treats "no improvement after three decreases" as a longer route accepted a 2 s queue in simulation. It now needs half the rate.
- 128 KB packets left a simulated bottleneck idle between bursts, which hid its queue.
- Deflate at level 1 leaves 63% of consensus frames. It runs only on full links below 16 Mbit/s, so a clean link pays nothing.
- At 3.5 Mbit/s, the first controller gave 28,075/s without an owner change, and oscillated between 12,000 and 50,000 every 9 s. Releasing
  the limit 15 times more slowly ended the oscillation, but after a step from 60,000/s the goodput fell to 1,200/s and took 50 s to reach 25,000/s.
  It was reverted.
- A cap of 20 Mbit/s per site pair, 10% below the need, gave 60,000/s without a miss or an owner change, in two intervals. Only one of five
  generators finished its report: p99 702 and 518 ms.
- A step to 1 Mbit/s under 14,000/s on 5 x 1, about three times the capacity, changed 4 and 6 owners on one busy host. Counting a long backlog
  as an overload sooner changed 5, and had a lower goodput, so it was dropped. This remains open.
- A policer with a 5 ms queue gets 80% utilization in simulation and loses a fifth of the heartbeats. At 0.12 Mbit/s the cluster stops.

## Sick nodes

Seconds until the other sites' p99 stayed at or below 550 ms, with the misses at those sites.

| Build | +200 ms | 20% loss | 2 s stall in every 8 |
|---|---|---|---|
| First detector | 4 (0) | 9 (49,000) | 2 (0) |
| Twice as fast (`311a74c`) | Not measured: the load started late (679); 3 (0); 3 (0) | **Not within the fault** (71,972); 4 (0); 12 (5,331) | 2 (0) three times, then single seconds of up to 713 ms |
| A degraded leader resigns; heavy random loss keeps its rate | | 4, 3, 3 (0) | |

At 20% loss the window fell to its minimum, so no follower caught up and the degraded leader could not hand over.

## The takeover

The failure timeout fell from 700 to 500 ms. With heartbeats that wait in no queue, no run with loss, full links or 300,000/s changed an owner, apart from the step above.
No node logged a lost shard with 550,000/s offered either; that run ended in an unrelated fault of the saga table.

| Run | Result |
|---|---|
| `storm` on 5 x 3 with 4 cores and 4 M accounts, first takeover | Owned after 0.68 to 0.99 s by the nodes' logs, 1.03 to 1.21 s by the generators' polls. Finished after 4.6 to 4.7 s. Slowest transfer 2.3 s. |
| Three sites cut off in turn during `peak` | Owned after 0.91 to 1.05 s by the polls; 1.11 to 1.24 s with 700 ms |
| `zombie` at 500/s on one busy host | Refused after 589 ms; owned after 743 and 796 ms |

The storm's other two targets need less work per inherited saga, not a shorter timeout.

## A longer route

A run on 5 x 3 machines on `24d7f1d` set the `wan` delays after the connections existed. With 0.1% loss it began to refuse requests after
20 s, and with 1% its goodput fell to an eighth, without an owner change. The same code had no miss when the delays were set first, and
neither had the commit before the change in [carrier-skew.md](carrier-skew.md), which was the first suspect.

The sender took the added 20 to 40 ms for a queue. That is below the 50 ms at which it reacts, but above the 10 ms from which a loss counts
as an overflow, so every random loss shrank the window. The escape for longer routes needed consecutive rounds with a loss.

| Change | The four simulated cases |
|---|---|
| None | All fail; two deliver half of the load |
| Accept the least delay of 10 s while the link is not full, and let the escape span rounds without a loss | Three fail. The link counted as full, and the base round trip stayed too low to correct the clocks' drift. |
| Accept a delay that varies by less than 10 ms for 3 s, with its round trip, and the same escape (chosen) | All pass |

The same run on `f675cb7`, with 40 M accounts, had no miss. The generators' median p99 per second was 382 to 442 ms without loss, 395 to 450 ms
at 0.1% and 477 to 543 ms at 1%. Site s2 was then killed: no miss, 12 owner changes, a slowest transfer of 1.57 s, and 544 to 603 ms afterwards.
After a power loss of the other twelve machines, the audit answered 29.4 s after their restart, with cold page caches. The first restart
failed because the configuration had been copied without a sync.

## A collapse on full links

A rehearsal of the runbook limited all links of 5 x 1 nodes to 3 or 4 Mbit/s, under 1,000 transfers/s with 1.9 kB of incompressible metadata from the Java client, which retries.
Payments stopped until the limit was lifted. Each row is one run of about 45 s at 3 Mbit/s on a busy host, and includes the rows above it.

| Change | Transfers finished |
|---|---|
| None | None after 20 s |
| The write window counts a write's size | The same |
| Load reports no longer queue behind entries, where they arrived too late to count. The limit starts at once on full links. | The same |
| The flight stops growing at the first packet that met a long queue. No call is routed to another site over a link with a round trip above 1 s. | Up to 550/s and 230/s in two runs, and almost none after 40 s |
| The window's minimum yields above a latency of 1 s | 140 to 630/s throughout, with 32 lost ownerships |

The minimum of 384 writes per replica was the main cause: by calculation, all replicas together could queue 3 s of such a link. In the simulated session, stopping the flight's growth
cut the longest queue in front of a heartbeat from 471 to 1,595 ms to 263 to 611 ms. That still exceeds a lease on the longest link, so owners can change.
The admission limit also lapses at times, probably because a backlog towards a follower that catches up is not counted.
