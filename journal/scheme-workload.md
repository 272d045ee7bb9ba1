# The `scheme` workload

## Problem

`peak` has 8 banks, long batch streams and no receiving bank, so it hides every cost that grows with the number of banks. `bench` allowed 64 participants,
with a thread and a port each. [The load generator](../docs/internals/bench.md#banks-traffic) defines the traffic that replaces this.

## Decisions

The alternatives in this section were rejected by reasoning, and not built.

- **A payment proves itself.** Its `reference` holds its position, both banks and a checksum of the accounts, the amount and the metadata. Any thread or process checks a
  request, notice or event without a lookup, and the decline follows from the checksum. The only state is 20 B per payment: the first due time and delay, which lines
  have arrived with which id and outcome, and the payer's outcome.
- **A request's size follows from a sequence.** Each block of 55 payments has one request of each size from 1 to 10, in a varying order, so the final check recomputes a payment's bank.
- **Generators divide the payees' banks** ([since replaced](scheme-generators.md)). The payer's side must know the delay that the payee's bank drew, and an endpoint draws it per post, so it cannot be derived from the payment.

  | Division | Why not |
  |---|---|
  | Each generator has banks of its own | Five generators give five largest banks of 9% instead of one of 45%. |
  | One set of banks, and payments stay among a generator's banks | Most of the largest bank's payments become internal, with one event instead of two. That is an easier workload. |
  | By payer, with a channel between the generators for the delays | A second network, with a record per payment. |
  | **By payee** | Only the payers' events cross, and a count and a hash per pair of generators checks them. The first generator has at least 45% of the load. |

- **Generators meet in the cluster.** They exchange their ready times and those hashes as the limits of empty accounts. A fixed `--start-at` was missed by up to a minute
  after creating accounts, and a coordinator would need another open port.
- **One health check per node, instead of keep-alive lines.** At 100,000/s about 35,000 requests are open, and a blank line every 200 ms would be 175,000 more writes per second.
- **Each read is its own request,** and reads are a Poisson stream of their own. Sent with their payments, ten reads would need ten HTTP/1.1 connections of a bank at once.
- **Several processes on one host.** The banks' connections exceed a limit of 20,000 open files. Children send their histograms to the first process over a Unix socket, so there is one report.

## Where 0.4.0 breaks

1,000 banks, all with endpoints, on 5 x 3 nodes with 2.6 GB of heap and no ahead-of-time cache, on a 32-core virtual machine. One run each:

    bin/sagaledger bench --workload scheme --pull-fraction 0 --accounts 2000000 --warmup-s 21 --duration-s 10 --check-fraction 0.01 --rate R

| Offered | Finished/s | Refused/s, with reads | Events' p99 | Cores of the host | Steal |
|---|---|---|---|---|---|
| 2,000/s | 1,014 | 1,776 | 14.5 s | 24.3, of which the generator 1.0 | 0.2 |
| 10,000/s | 1,637 | 13,216 | 17.1 s | 22.0, of which the generator 1.7 | 2.3 |
| 30,000/s and 100,000/s | 3,000 to 8,000 | | | | |

**0.4.0 fails at 2,000/s, a fiftieth of the target,** and its nodes then take 22 ms of CPU time per finished payment. The first two runs had no violation. The last two were ended
after 125 s, during their checks, and the generator was 8 to 16 s behind in them; their figures are sampled progress lines.

Even at 200/s with 50 banks, on a shared host, the latency beyond the bank's delay had a p50 of about 510 ms and a p99 of about 700. A transfer learns only from the payee's shard that it
needs an approval, so it has [six dependent commits](payee-approval.md). No saving of CPU time brings that below 500 ms.

## With relays, the event feed and four commits

Single runs at about `0e23ef1b`, on 5 x 1 nodes with 2 GB of heap and 10 shards, on a shared host, with half of the banks pulling. None had a violation.

| Banks, offered | Result |
|---|---|
| 1,000, rising to 10,000/s | Up to 7,000/s: no miss, p50 430 ms and p99 595 ms. From about 8,000/s, 5,500/s finished, and the events' p99 was 17 s. |
| 100, 12,000/s | 11,600/s finished, with 1,200 refusals per second; the events' p99 was 4.8 s. |
| 30, 8,000/s, without TLS | No miss; the events' p99 was 1.5 s. |

In the first run, about 45% of the payments, which is the largest bank's share, stopped being answered while the number in flight fell. Two seconds later, as many were refused within 3 ms, and that lasted to the end.
The API threads were 77% idle. In the second run the refusals came from s1, for exceeding the caller's share of the node's memory. **The cause is open.** It is no leak: in the third run the reserved memory returned to 12 MB.
Nor is it the buffers of an event replay, the first guess, which have at most 4 MiB. The code suggests this, untested: `ParticipantQueue` treats a batch with a `Content-Length` as a file, which starts only
without a backlog, while the same bank's reads, verdicts and events run ahead. Once admission limits a bank, its payments then wait, and hold its memory.

## On 5 x 3 nodes, at `8461b51a`

1,000 banks, half of them pulling, with the defaults and the ahead-of-time cache on an otherwise idle 32-core host. Small batches are [interactive work](participant-queues.md) here. One run, without a violation:

    bin/sagaledger bench --workload scheme --accounts 2000000 --rate 10000,30000 --warmup-s 18 --duration-s 10 --check-fraction 0.01

| Offered | p50 / p99, ms | Misses | Events' p50 / p99, ms | Reads' p99, ms | Cores | us per payment | Of which cycle; API; approval; generator | Allocated | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 10,000/s | 411 / 578 | 0 | 154 / 225 | 149 | 20.8 | 2,085 | 713; 438; 163; 284 | 148 kB | 0.1 |
| 30,000/s | 540 / 754 | 0, and 7 in the warm-up | 221 / **10,534** | 267 | 26.3 | 875 | 312; 179; 71; 114 | 131 kB | 0.1 |

The stall at 8,000/s did not recur, although on a larger cluster. At 30,000/s all payments finish, but some events are 10 s late; the run did not show whose. A payment then costs ten times a saga of `peak`.
Its allocation hardly falls with the rate, so that is a cost per payment, and the first thing to profile.

**100,000/s failed in its warm-up** of 24 s. In a second with 47,600 submitted, 4,750 finished, 39,500 requests were misses, and the generator was 3.1 s behind. The run was ended after 90 s, without a report or checks.
The p99 target of 500 ms was not met at any rate, [even at 500/s](payee-approval.md#looking-up-every-payee).

## What went wrong in the generator

- **Unlimited HTTP/1.1 pools.** With answers after 10 s, every request of a small bank opens a connection, and each TLS handshake delays the next tick. That is the probable cause of the
  generator's backlog above; it was not profiled there. A bank's pool is now limited, and a request's wait for it counts as latency.
- **10,842 "invalid signatures"** in the run at 100,000/s. The check included the example endpoint's limit of 30 s on a post's age, and posts had waited in the sockets of a generator that was far behind.
  That is an inference, because the posts were not kept. The check now uses the post's own time, so only a wrong signature is a violation.
- **A silent endpoint first ignored the posts of its silence.** They filled the nodes' 64 open posts, and a silence of 2 s made payments expire for 10 s. A stalled bank reads them late, and now this one does too.

## What the generator said wrongly about itself

| Fault | Change |
|---|---|
| A progress line had the percentiles of the transfers that were answered within 1 to 2 s, so a backlog looked like a fast second. | Unanswered transfers rank above the others, and are counted. The generator's own lag is shown in the second in which it occurs. |
| Any 3 s without a status poll that showed a majority counted as an outage, and restarted the sagas' 30 s. Polls also time out under overload, so this hid overdue sagas. | An outage needs evidence from two or three sites. If all sites vanish without refusing a connection, and `bench` did not stop them, it is no longer excused. |
| A generator that was late, or out of descriptors, gave a `FAIL` that looked like the cluster's. | The verdict says so. |
