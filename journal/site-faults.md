# One site's faults on separate machines

The health state, the carrier failover and admission by quorum had run only on one host and in the simulator. These are their first runs on
5 x 3 machines, with the method of [cluster-results.md](cluster-results.md#bad-networks). Each figure is one run, and is the p99 of one second at
the worst of the other sites unless stated. The first run, on `b04b565b`, had no miss at another site in 16 faults.

## UDP blocked into one site, at 0.1% loss

| Build | Result |
|---|---|
| `b04b565b` | Up to 2,720 ms, about every 10 s. After the fault, 550 to 680 ms every few seconds for minutes. |
| Any retransmission under BBR is a loss; CUBIC returns with UDP; a node is degraded when most of its links lose packets without UDP | Up to 1,700 ms, and 450 ms after the fault. Two of three nodes were degraded, after 15 and 19 s. |
| Links to three sites suffice (chosen) | All three degraded within 4 s. At most 560 ms from the third second. |

BBR never changes the slow-start threshold, so the sender stopped seeing losses once it had selected it. Counting links was a wrong guess: only
about four of a node's twelve carry enough packets to lose one within seconds.

## Loss between two sites

A group of datagrams had one parity packet. At 1% loss, a group of nine fails with a probability of 0.34%, which at 110 groups per second and 160 ms
stalls the link for 6% of the time. A Reed-Solomon code sends as many parity packets as keep that probability below 0.03%. It is 40 lines of
arithmetic, so it uses no library.

| Median second at s1, ms | One parity packet | Reed-Solomon |
|---|---|---|
| 1% between all sites | 521 | 436 |
| 5% between all sites | 808 | 462 |
| 10% between s1 and s5 | 1,135 | 466 |
| 20% between s1 and s5 | 1,176 | 455 |

The code alone left 10% at 430 ms instead of 80 in the simulated session. The window's test for a policer flapped at exactly that rate, so the
link counted as full and sent no parity. The test now has hysteresis. It still halves the rate once per fault, which costs s1 and s5 a few seconds above 700 ms.

Ten seconds after the loss ended, data returned to a TCP connection whose window had collapsed, and s1 and s5 had up to 970 ms for 9 s. Sending
copies on both carriers would double the traffic, and resetting the window through BBR needs that module. So the sender dials a new connection.

## Rebuilding a site over shared uplinks

Every machine was capped at 150 Mbit/s, of which the load takes about 80, and one site's disks were wiped.

| Build | Worst second, ms | Seconds above 1 s |
|---|---|---|
| Snapshots have their own session and congestion window | 2,960 | 15 |
| `BulkPacer` paces snapshots by the median queue of the node's other links (the cap began during the copy) | 1,810 | 13 |
| Its rate also limits catch-up and recovery (chosen) | 1,130 | 2 or 3 |

Without a cap, the second build stayed at or below 540 ms. A lower delay target for the snapshot sessions was not built, because
`RouteDelayDetector` would accept their standing queue as part of the route. The remaining slow seconds are probably the pacer's probes. None of the
capped rebuilds had finished after 80 s.

## Threads

With one worker stopped, the other sites had no miss, but the node queued its own requests for that worker: 23 s of latency and 40,723 refusals with 429.
It now answers 503 at once, and its site had no miss. The watchdog also covers API loops and storage pools. It judges them by CPU time, because
a long merge or a long queue is no stall. A blocked storage thread only moves shards: all nodes on one slow volume would otherwise stop serving together.

## A slow node that owns nothing

A node with 200 ms more delay handed over its shards, but the other sites stayed at 590 ms. Its replicas still sent the channel messages to the owners in their
site, late by less than a follower waits before it offers a relay. A node that stalled in cycles cost 580 to 600 ms at each stall. A degraded replica now tells
those owners, which request a relay at once: 430 to 460 ms, and at most 490 ms.

## A total power loss under load

| Build | All nodes recovered, s after the restart | Result |
|---|---|---|
| `181fc440` | 42 | 4,250 violations of P2 were counted, with sagas of up to 58 s. Nodes kept losing their majority. |
| A recovering node refuses at its API while no shard serves | 21 | No violation. The last saga ended after 31 s. |

The generators' retries, up to 600,000/s at one node, went through its routers, and young collections took 230 ms. Of the 31 s, the slowest node needs 10 to
open its data, 10 are the wait for the absent site, and the backlog takes the rest.

## A lost forwarded write

| Option | Verdict |
|---|---|
| Resend with the same id, and deduplicate at the owner | Not built. The owner would have to remember each refusal too, or a late one could contradict the resend. |
| **The owner logs a fence, and appends no earlier write of that replica after it** | Chosen. It is the proof that a new epoch already gives, and uses the existing retry marker. |

## Clients

Three nodes per site showed what one had hidden. The client paid a doubled timeout for each node of a paused site: 5.5 s when idle, 2.9 s when busy and
6.1 s for `transfer create`. It now probes the list when its node fails.

HAProxy waited 10 to 14 s on silent connections. A trace of its system calls showed that version 2.6 sets `tcp-ut` only on a server line that has an IP address.
Moving it out of `default-server` alone changed nothing. A request that the node has already acknowledged is found only by the keep-alive timer, whose unit is
seconds, so it takes 2 s plus its retry.

`cluster status` asked three nodes at a time, started without the JVM options of short commands, and waited 3 s for each silent node.

## Results on quiet machines

Each fault lasts 12 to 30 s, and the table has its last run. None caused a miss at any site. The latency is the p99 per second at the worst of the other sites.

| Fault | Target, ms | Met after, s | Worst second before, and afterwards, ms |
|---|---|---|---|
| One node with 200 ms more delay | 550 | 2 | 1,300; 460 |
| One node with 20% loss | 550 | 3 | 730; 520 |
| One node stalls for 2 s in every 8 | 550 | 1 | 810; 490 |
| One site cut off | 550 | 1 | 850; 490 |
| A site loses power and its witnesses, and returns after 30 s | 550 | 1 | 940; 480, also during the return. It is ready 37 s after its start. |
| 10%, then 20% loss between s1 and s5 | 700 | 1 | 710; 610. s1 and s5 have a median of 430, but single seconds of up to 1,180. |
| One node's disk has 400 MB left | 700 | 0 | 450 |
| UDP into one site is blocked, at 0.1% loss | 700 | 1 | 1,180; 610 |
| One node's worker thread hangs | 700 | 2 | 2,150; 480 |
| One node's disk hangs | 700 | 2 | 1,090; 590 |
| One node's log output blocks, and the node pauses for 0.7 s | 700 | 1 | 700; 460 |
| All links drop packets above 1,400 B, without ICMP | No miss | 0 | 670, at all sites |

These are the slowest outcomes, in seconds, when the first site in a client's list of 15 nodes fails under that load. The target is 2 s. The commands
include the start of their JVM: without a fault they take 1.3 and 1.7 s on a generator's machine. An earlier run was up to 0.8 s slower.

| Fault of the first site | Java client, 250 transfers/s | Idle client | Event reader | `transfer create` | `cluster status` | HAProxy |
|---|---|---|---|---|---|---|
| Killed | 1.2 | 0.5 | 1.4 | 1.7 | 1.9 | 1.2 |
| Paused | 1.3 | 1.2 | **2.4** | **2.1** | **2.01** | 1.7 |
| Cut off from the other sites | 1.6 | 1.2 | 1.7 | 1.5 | 1.5 | 1.8 |
| Its open connections drop all packets | 1.3 | 1.2 | 1.6 | | | **2.3** |
