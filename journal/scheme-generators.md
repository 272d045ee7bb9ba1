# Dividing `scheme` among generators

## Problem

Generators [divided the payees' banks](scheme-workload.md#decisions), so the first sent 46% of all payments. On machines it used all of its 20,000 descriptors at 100,000/s, and was 3.3 s behind.
Every generator also had a pool of HTTP/1.1 connections for every small bank, and created all 3,000 participants, so both grew with banks times generators. The setup took about two minutes.

## Design

Generators now divide the payers, and a large bank has several roles that go to different generators (`BankRoles`).

| Role | Parts | Why it can be divided |
|---|---|---|
| Sending and reading | Four per generator's share of the load. A small bank has one, and so one pool. | Each generator has accounts of every bank. |
| Message streams | One set per 50,000 payments/s | A pulling bank's delay follows from the payment's checksum, so the sender knows it. |
| Events | One partition per 40,000 events/s | The API has partitions. |
| An endpoint | One | It has one URL. It reports the delay that it drew to the sender. |

A generator posts 17 B per received line to the payment's sender, every 100 ms. The earlier design had rejected that second network, and compared counts and hashes instead. Those cannot tell a notice that reaches two generators from a
wrong one, which is normal once a bank's streams are in several. The sender now checks every line of every payment, as a single generator does.

Within a generator, a bank sends from as few threads as an even load allows, instead of from all. That reduces the HTTP/2 connections, and so the writes on both sides; it was not measured alone.

## Results

One run with 16 generators of 8 cores, 5 x 10 nodes and 3,000 banks, without a violation:

| | Before, with 5 generators | After |
|---|---|---|
| Largest share of the payments | 46% | 8.9% |
| Cores of the busiest generator at 100,000/s; at 300,000/s | 3.3 s behind | 2.1; 2.9 |
| Setup | About 120 s | About 25 s |

**600,000/s was not run.**

## What it costs

- A repeated request that reaches another generator of the same bank waits its delay again. That counts as latency, and concerns only a bank above 50,000 payments/s during a fault.
- For such a bank, "no outcome before the verdict" is only checked as "not sooner than the delay after the payment was sent".
- Each generator has its own most frequent payee per bank, so the busiest account gets less traffic with more generators.
- A generator that stalls delays every payment to its banks. In that run one had 3.2 cores of steal and a third of the largest bank's streams, and all reports had a p99 of 1.3 s.

## Wrong guess

That the generators' own observation was free. Each polled one node per site ten times a second, and scraped every node. Now only the first does.
