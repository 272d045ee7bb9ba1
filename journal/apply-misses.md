# Cache misses and memory fences on the workers

## Problem

[Columnar entries](columnar-entries.md) did not make the workers cheaper. On `b04b565b`, `peak` at 250,000/s with 40 M accounts finished only
233,000/s, at 123 us per saga, of which the workers took 56. Other work started on the host during that run. No method had more than 4% of the profile.

## What the machine costs

One Java thread on the 32 virtual CPUs, which are Zen 5 hardware threads at 3 GHz. The host was half loaded. Each figure is nanoseconds per access.

| Array | Dependent reads | Independent reads | Four adjacent lines, independent |
|---|---|---|---|
| 1 MB | 14 | 5 | 6 |
| 8 MB | 119 | 11 | 6 |
| 64 MB | 201 | 24 | 50 |
| 1 GB | 317 | 33 | 73 |

Allocating 64 B took 8 to 11 ns. So any miss of the 1 MB second-level cache that does not overlap with another costs as much as 400 to 1,000 cycles.

## Wrong guesses

- **Small entries.** On 5 x 1 nodes at 150,000/s, forced intervals of 3, 6, 12 and 24 ms left the workers at 6.1, 6.0, 6.0 and 5.3 cores, while
  p99 rose from 471 to 660 ms. Each is a window of 3 s on one cluster.
- **Too little inlining.** With the JVM's default limits the workers took 5.4 cores instead of 5.0, and the warm-up had 478,000 refusals. One run each.
- **A response's currency as a number** saved one small allocation, and made the codec refuse strings that it had accepted. It was reverted.

## What helped

`ApplyBenchmark` took 2.5 to 3.5 us under G1 and 2.1 to 2.4 under the serial collector. G1 executes a memory fence whenever a reference is stored in
an old object, and the fence waits for every earlier store that missed the cache. The last account, the saga's working copy and the lists of decoded
commands were such objects. They are now numbers, or objects that are allocated for each entry.

Accounts were stored in the buckets of a hash table with a load of 0.7 to 0.85, so a lookup read up to five lines in each of several rounds. They
are now contiguous rows behind an index of 8 B per bucket. The index is derived, so its hash has a random seed, and clients cannot choose collisions.
The price is pages of 229 KB instead of 23: after a checkpoint starts, a shard copies all its pages within its next few hundred lookups.

A waiting request is a chain of objects that have left the cache by the time of its result. Results are now collected per entry or frame, and a short
loop reads the first objects of all chains before any is delivered.

| Measure | Before | After |
|---|---|---|
| `ApplyBenchmark`, us per transfer, warm rounds of one run | 2.5 to 3.5 | 1.9 to 2.4 |
| Workers of 5 x 1 nodes at 150,000/s, us per saga, one run | 40 | 34 |

These three changes were measured together, on a busy host. By the profiles, finding accounts fell from 7.5 to 6.0% of a node's samples.

## Channel messages only to the owner

Every replica sent each message to the destination's replica in its site, and four of the five copies were discarded when the log caught up. They served
to notice a missing source, and to prepare a takeover. Sending and receiving them was about 8% of a node at full size.

A follower now gets the last sequence of each active channel every 80 ms. A new owner, or a follower that relays, subscribes, and the source sends the
unacknowledged messages again within the site. That removed the followers' inboxes and their queue of deferred messages. Noticing a missing source
takes 290 to 370 ms instead of 330, and a takeover gains one round trip inside the site.

Deferring the copies at the sender instead was rejected: an acknowledgement takes up to 400 ms, so the sender cannot tell a late one from a missing one in time.

## Changes within the noise

Two alternating runs of `ApplyBenchmark` gave 1.4 to 2.0 us before and 1.5 to 2.1 after a prefetch loop with fewer instructions. It stays because it is no longer.
Prefetching three levels of the deadline heap did not lower that heap's 0.7 to 1.0% of the profile, and was removed. The shards of a worker now share their
entry decoder and block encoder, and a bitmap answers most questions for a saga's waiters; each was under 1% of the profile before, too little to measure alone.
