# Compiler options, collectors and thread counts

## Problem

The [profile](data-path-results.md#where-a-nodes-time-goes) of `peak` is flat, so only a change that affects all code can move the headline.
With 40 M accounts on 12 cores, 60,000/s had slow seconds for the first 40 s of load, and none afterwards.

## Whole runs

Each row is one run of 14 or 15 s at 400,000/s with 40 M accounts. The second group ran on a later commit, and its virtual CPUs often waited for their host, so it ranks only large differences.

| Change | CPU per saga, µs | p99, ms |
|---|---|---|
| None (f51e4855) | 64.8 | 627 |
| Parallel collector | 68.0 | Refusals |
| No loop optimizations, wider type profiles and more inlining | 62.1 | 555 |
| Second group, without loop optimizations: no further change | 70.0 | Refusals; the longest wait for the host |
| Four workers instead of two | 68.8 | 978 |
| Three times the permitted wait for a core, which gives shorter cycles | 85.4 | Refusals |
| Both | 102.9 | Refusals; steal 1.2 |
| More inlining and trusted final fields | 87.1 | Refusals; steal 2.4 |
| The same with wider type profiles and no ahead-of-time cache | 57.9 | 647 |

On 12 cores, one run without loop optimizations and with four collector threads had a p99 of 451 ms, against 709 ms and three owner changes before.
That was chance. Three runs of 67f5dda6, which has no loop optimizations, gave 699, 1,440 and 474 ms, with 7, 13 and 0 owner changes. The two slow runs
retained 134 and 154 B per transfer instead of 90, which suggests that replicas were still catching up after the creation of the accounts. That is not confirmed.

## Options side by side

The last row suggested that the cache's profiles lead to worse code. To remove the host's noise, the 15 nodes of one cluster then ran five sets of
options at once, each on three nodes of different sites. The rate was 140,000/s and the cycle interval was fixed.

| Options | CPU in 14 s without the compiler, s | Compile time since the start, s |
|---|---|---|
| No loop optimizations | 27.2 | 24 |
| And no cache | 27.0 | 31 |
| More inlining and trusted final fields | 26.2 | 37 |
| The same and no cache | 25.3 | 50 |
| And wider type profiles | 25.5 | 48 |

So that guess was wrong. More inlining saves 4 to 7%, for up to twice the compile time.

## Decision

All options stay as they were. Loop optimizations were off from 12fcc929 until those three runs. The inlining limits stay low, because compile time is what small machines and
takeovers lack. The collector, the worker count and the cycle policy are unchanged.

## Key checks in batches

A hot payer's owner spent a quarter of its time checking keys, mostly waiting for the filters, the table of sagas and the set of reserved keys. It now
checks up to 64 writes together, and releases their reservations per entry. With that and no loop optimizations, an overloaded `hot-payer` finished
195,000 and 230,000/s in two periods of one run, against 196,000/s in one run before. The batching was not measured alone.
At 220,000/s the owner's worker was 99% busy, and its followers' 70 to 81%.
