# Why one site's faults failed requests on busy hosts

[A check](soak.md) on 5 x 3 machines with CPU steal had up to 1.5 M misses per fault, where [earlier runs](site-faults.md#results-on-quiet-machines) had none. These runs
looked for the causes, with the method of [cluster-results.md](cluster-results.md#one-sites-faults). The machines averaged 0.7 to 1.1 cores of steal, and one to five of them had over 2.
Replacing all 15 did not change that.

That check had these results:

| Fault | Target | Result |
|---|---|---|
| A site loses power, and returns after 30 s | No miss at the other sites | 1.5 M misses there: **missed, and P12 fails** |
| A site is cut off; a node has 200 ms more delay; a node's disk has 400 MB left | The same | 310,000; 52,000; 74,000: **missed**. The cluster was overloaded between these faults too. |
| One node with 20% loss | The same, and p99 550 ms | No miss; 3,450 ms: **missed** |
| One node is starved of CPU time, three times | The same, and p99 700 ms | No miss; 2,080 (**missed**), 540 and 850 ms (**missed**). The node kept its shards. |

## Causes

On `08c8b287`, requests were refused without any injected fault, and the machine with the most steal lagged for as long as it had that steal.

| Limit that refused | Cause | Correction |
|---|---|---|
| Write windows and the overload limit | A node in cycles of 20 ms read and sent too few datagrams for its load | `8186e4c9` |
| The overload limit, at all sites | It started after 0.25 s of delay, although the load had not risen | `9f366c2e` |
| The same | A degraded node without shards still counted. Found in the code; it has no test of its own. | It no longer reports a delay. |
| The write windows of one node, for its own site | The site's other nodes kept routing to the degraded one | The response to a ping says so, and routers try that node last. |
| `capacity_exceeded`, at all sites | One full disk counted as soon as another replica stalled for 0.5 s. A group's leg on such a shard ends with that reason too. | The logged capacity stays for 3 s of an absence. |
| The same, 13 and 19 s after the disk was freed | A replica that became the owner again used the reports of its previous epoch | A new term clears them. |

With the first two corrections, 15 minutes with the rebuild of a wiped site had 174 misses, none of them in the rebuild, which took 80 s at a goodput of 56,000 to 63,000/s.
The 25 minutes on `08c8b287`, with four faults, had 462,000. No run bisected the commits that were suspected of a regression.

With all six, only the returning site caused misses: 9,839, while the share was unlimited and the steal had degraded nodes in three other sites. A degraded follower has since
passed its excess writes to the next site (`8a2f782a`). The repetition on `fd65acf0` had no miss, but also less steal. That run of 21 minutes had no violation in 2.3 M keys.

Two generators of the run on `08c8b287` reported 69,792 and 125,110 violations, and three none. The nodes' disks were wiped for the next run at the time of those two generators'
final checks, and their reports were deleted unread, so that explanation is not confirmed.

## Wrong guesses

- **CPU time was not the limit.** At 60,000/s a node used 1.1 cores, and its machine 2.1. The second set of machines finished 328,000 to 357,000/s for two minutes, with 2 M accounts.
- **No cost of the network stands out.** Socket calls of the consensus thread took 9% of a node's time, the datagram cipher 5%, and the WAL 6%. The cost follows the cycle: the machines averaged
  1.8 cores by default, 1.5 with 2 ms, 1.4 with 4 ms, and 1.2 in shared cycles of 6 ms. The default stays, because each millisecond adds about 8 to a transfer on a quiet host.
- **Late ticks do not reveal a starved node.** A timer on a machine with 2.4 cores of steal was 3 ms late on average, so that detector was not built. Round trips to such a machine took 11 to 19 ms instead of 3 to 7.
  That is far below the 150 ms at which a node is degraded, yet the other sites' p99 fell from about 1,000 to 470 ms when one such node did hand over. **This is open.**
- The recommended `-Xms4g -XX:+AlwaysPreTouch` with a larger maximum touches new heap inside a collector pause. The last runs used equal sizes.

## The admission limit

Below its capacity a cluster serves what it admits, so the limit's factor compounded every 200 ms, and a delay that the load had not caused cut the goodput. The served rate is now
averaged over 3 s. One run offered 300,000/s on the first machines, and changed the setting every 15 s. The steal varied as much as the result.

| Average, target delay | Goodput per interval, thousands/s |
|---|---|
| 0.2 s, 100 ms | 115, 94, 118 |
| 1.5 s, 100 ms | 102, 129, 102 |
| 4 s, 100 ms | 121, 143 |
| 1.5 s, 200 ms | 134, 134. Not adopted, because it doubles the delay. |

In the controller's model with a stall every 3 s, the goodput was 88% of the capacity with the short average, and is above 90% with the long one.

- A limit could lapse on one node and stay on the others. Each renewal is now flagged, so all follow it.
- A limit ended after 2 s without a delay, and released all waiting batches together. The share now doubles each second until it slows nobody.
- A change of owner postponed the limit on full links too. Neither this change nor the previous one kept all nodes ready on links of 4 Mbit/s; see [the transport](peer-transport.md).

**Beside a flood, the model still serves less than 90%.** Its delay is 50 ms times the cube of the utilization, so the dominance limit's 20 ms allow 74%, and 90% need 36 ms, whatever the control law.
One run of `noisy-neighbor` alternated three settings every 14 s, with 15,000/s from the others, who had no miss.

| Average, target delay | The flood's lowest share per 4 s, thousands/s | The others' worst second per 4 s, median in ms |
|---|---|---|
| 0.2 s, 20 ms | 25 to 134 | 800 |
| 3 s, 20 ms | 59 to 98 | 880 |
| 3 s, 38 ms | 37 to 158 | 790 |

The steal hides a difference of 50 ms, and [an earlier run](commit-delay.md#open) showed that 40 ms slow the others. The target stays at 20 ms.

## Clients

A command whose first site was paused waited for the 700 ms of a request's timeout. A new client now probes first, and tries further nodes after 250 ms. An ahead-of-time cache instead of the
class data archive saved a fifth of a command's CPU time, but takes 10 s of it to write, so it was not adopted.

HAProxy's TCP keep-alive cannot end a connection before 2 s. It now repeats a keyed request after 1.1 s. Side by side on an idle cluster, silent connections cost 1.3 s instead of 2.3, twice. Against a mock server, a request that waits 3 s succeeded in its third attempt, a 429 for a repetition became 504,
and requests without a key or with a large body were sent once.
