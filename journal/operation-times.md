# The time of every operation

## Problem and method

Only the plain transfer had been timed. The other operations were timed on data that they were not tuned to:

- 3,000 banks with a cap each. The largest has 45% of 1,000,000 accounts, and the sizes of the others fall as a power law.
- 1,000,000 aliases, 200,000 open holds, and an account with 1,000,000 credits.
- A closed window with 2,000,000 transfers and 1,000,000 opening balances.

The cluster was `dev up --nodes-per-site 1`, with 60 shards, WAN delays, no TLS and no ahead-of-time cache. All calls went to `s1n1` with the operator's token. The host was a 32-core EPYC virtual machine that also ran other work,
at a load average of 50 to 200. The single calls and the batches of the new version shared 12 cores with that work. The other runs had 8 cores, or 16 where stated, on which builds ran at the lowest priority.
Differences below about 30% therefore mean little. Release 0.4.0 had the same data without caps and aliases.

## Single calls

Each cell is the median of three calls on an idle cluster, in ms, before the changes below. The command has the slower of two calls, after them, without its new JVM options.
The least time is calculated. A confirmed read from `s1` needs one round trip to a majority, 80 ms. A commit needs 80 to 160 ms, depending on the owner's site, and a cut needs a read and the slowest shard's commit.

| Operation | Least | HTTP/1.1 | HTTP/2 | Java | Command | 0.4.0, HTTP/1.1 |
|---|---|---|---|---|---|---|
| Status | 0 | 12 | 22 | 16 | 1,145 | 10 |
| Get an account | Read | 92 | 93 | 104 | 1,482 | 92 |
| Get 1,000 accounts | Cut | 300 | 305 | 320 | 1,882 | 284 |
| List 1,000 accounts | Read | 103 | 92 | 116 | 1,460 | 99 |
| List the smallest bank's accounts | Read | **281** | 277 | 276 | 1,660 | 273 |
| Create an account | Commit | 147 | 109 | 127 | 1,744 | 105 |
| Close an account | Three commits | 563 | 561 | 396 | 1,908 | 114 |
| Deposit | Commit | 146 | 143 | 148 | 1,643 | 141 |
| Transfer | Two commits | 212 | 219 | 217 | 1,585 | 307 |
| Hold | Commit | 150 | 150 | 152 | 1,589 | 306 |
| Accept | Two commits | 272 | 268 | 233 | 1,567 | 368 |
| List 200 holds | Read | 91 | 88 | 108 | 1,516 | 90 |
| List one account's holds | Read | **261** | 258 | 263 | 1,646 | 260 |
| Get a transfer | Read | 85 | 87 | 93 | 1,453 | 89 |
| Refund, with a cap | Two commits | **455** | 540 | 408 | 1,835 | 279 |
| Recall | Commit | 94 | 146 | 123 | 1,578 | |
| List recalls | Read | 89 | 91 | 96 | 1,473 | |
| Find a transaction id | Two reads | **420** | 407 | 419 | 1,838 | |
| One page of a key search | Read | 218 | 203 | 238 | | 120 |
| Group of 100, with a cap | Four commits | 665 | 659 | 699 | 2,245 | 491 |
| Get that group | Two reads | 181 | 182 | 194 | 1,934 | 180 |
| Create; look up an alias | Commit; read | 104; 97 | 115; 91 | 117; 100 | 1,628; 1,524 | |
| Move an alias | Three commits | 572 | 571 | 512 | 1,840 | |
| List the smallest bank's aliases | Read | 188 | 183 | 185 | | |
| 100 entries | Read | 101 | 97 | 105 | 1,080 | 117 |
| 1,000 of a million entries | Read | 112 | 106 | 126 | 1,368 | 316 |
| Positions of all banks; of one | Cut | 299; 295 | 306; 305 | 355; 299 | 1,976; 1,596 | 583; 545 |
| Close a window | Four commits | 657 | 621 | 637 | 2,646 | |
| List windows | Read | 98 | 96 | 98 | 1,832 | |
| Window with 3,000 positions | Two reads | 231 | 197 | 227 | 2,317 | |
| camt.053 of the smallest bank | About 1,000, for the scan | **Unfinished** | | | | |
| Set a cap | Three commits | 332 | 331 | 418 | 2,009 | |
| Get a cap; list 3,000 | Cut | 303; 345 | 308; 371 | 309; 499 | 1,938; 2,407 | |
| Payout; list settlements | Commit; read | 108; 107 | 102; 104 | 120; 121 | 1,659; 1,632 | |
| Events from now | Read | 115 | 117 | 111 | 1,358 | 137 |
| First 1,000 events | Read | | | 592 | 1,954 | |
| First page of an export | Read | 127 | 114 | | | 185 |
| Audit; deep audit | Cut | 310; 366 | 301; 332 | 317; 363 | 1,274; 1,347 | 422; 607 |
| Audit log | Read | 152 | 113 | 149 | 1,323 | 178 |
| Losses | Read | **6,305** | 6,020 | 5,967 | 1,172 | 7,151 |
| List 3,000 participants | Read | 178 | 152 | 459 | 1,352 | 175 |
| Usage | Cut | 391 | 366 | 460 | 1,433 | 435 |
| Create a participant; a token | Three commits | 347; 374 | 401; 399 | 410; 390 | 1,470; 1,203 | 507; 414 |
| Release a bank's holds | Slowest commit | 250 | 232 | 248 | 1,128 | 264 |
| Accrued fees; their sweep | Cut; three commits | 379; 406 | 376; 393 | 430; 401 | 1,030; 1,169 | 418; 561 |
| Currencies; operators | Read | 123; 101 | 109; 115 | 121; 124 | 1,266; 1,357 | |
| `/metrics`, 1.1 MB, on 8 cores | 0 | 164 | 94 | | | 279 for 0.4 MB |
| The console's participants, 250 kB | Read | 199 | 155 | | | |
| Its latency, incidents and currencies | 0 | 12 to 23 | 13 | | | |
| `cluster status`; `--help` | | | | | 1,006; 539 | |

The three protocols do not differ. The command adds 0.8 to 1.7 s for its start. Closing an account is slower than in 0.4.0 [by design](credit-barriers.md). A capped bank's refund or leg needs one more round trip, which [finds its payee's bank](net-debit-caps.md).

## Batches

Each row is one run through HTTP/1.1 on nodes whose code was partly cold, with up to three batches of 20,000 lines in progress.

| Line | Count | Per second | 0.4.0 |
|---|---|---|---|
| Create a participant; a token; a cap | 3,000 each | 590; 1,210; 376 | 1,122 participants |
| Create a participant; a cap, on 600 shards | 3,000 each | 180; 107 and 117 | |
| Pay-in; payout | 3,000 each | 929; 1,352 | |
| One bank's cap; positions; window | 3,000 each | 87; 92; 89 | |
| One bank's accounts; aliases; holds; recalls | 300 to 1,000 | 101; 96; 86; 158 | |
| Create an account; an alias | 1,000,000 each | 97,500; 71,600 | 110,500 accounts |
| Hold | 200,000 | 81,900 | 66,800 |
| Get an account; an alias; a transfer; a transaction id | 50,000 to 200,000 | 138,800; 89,900; 114,400; 24,500 | |
| Freeze; close; reopen an account | 20,000 each | 14,400; 9,100; 38,700 | |
| Move an alias | 10,000 | 1,711 | |
| Deposit; transfer by alias; with a transaction id | 50,000 each | 39,400; 26,500; 18,600 | |
| Refund; recall; its accept | 25,000 to 50,000 | 15,300; 36,800; 21,100 | |
| Group of 100 from one account | 500 | 68; later 82 and 142 | |

Reads of all shards reach about 90/s because one caller may have 2,048 shard requests open. The operator has one call for all banks, and each bank has its own limit.

## Changes

| Change | Before | After |
|---|---|---|
| The loss list asks the shards after the first concurrently | 6.0 to 6.3 s | 0.19 to 0.23 s |
| A camt.053 uses local reads, decodes only the bank's rows, and skips opening entries | Smallest bank: about 400 s (calculated). Largest: 0.5 and 0.7 MB/s. | 11.4 and 12.1 s; 7.4 MB/s |
| A worker hands over its history tasks after its local reads, not before them | Those figures; a local page of 10 rows takes 7.8 ms | 3.9 to 9.0 s; 12.5 and 21.5 MB/s; 5.6 ms |
| An export of one account compares columns before it decodes a row | 3.8 and 4.3 s | 2.5 and 2.6 s |
| A payout that awaits other shards is refused at its first timeout | 41 s | 8 s, in `PayoutScenarioTest` |
| Nine more commands get the class data archive and C1 only | `alias lookup` 1.5 s, `window list` 1.8 s, `cap get` 1.9 s | 0.9, 0.9 and 1.2 s. The unchanged `account get` also went from 1.5 to 1.0 s, so the gain is about 0 to 0.4 s. |

The statements of three banks were byte-identical in the three later builds, and so were the sorted rows of two exports before and after. An export of the whole window is unchanged, at 307,000 to 374,000 rows/s before and 326,000 to 398,000 after.
The old statement of the smallest bank needed about 4,400 confirmed pages. It had 9 of its 51 kB after 363 s, mostly on overloaded cores, when its node lost the quorum.

**Each bank reads its own cap.** A query is captured at every cut until its coordinator has chosen one. Each capture decoded all messages in the outboxes, and iterated over the amounts of all banks, and each registration counted the open queries.
So the cost per query rose with the rate. These runs have 300 reads/s of different banks beside 30,000 transfers/s, all at one node, for 8 s.

| Build | Transfers' p50, ms | The same without reads | CPU seconds of that node; without reads |
|---|---|---|---|
| Before | 1,309 and 942 | 307 | 21.6 and 16.7; 8.8 |
| Without the outboxes | 2,175 | 336 | 16.0; 9.4 |
| Also with lookups by bank, and a count per bank | 563 and 570 | 555 | 11.9 and 10.9; 9.5 |
| The same, later | 367 and 372 | 296 | 11.4 and 11.6; 8.7 |

Skipping the outboxes alone showed no gain, although they had been 6% of the profile.

## What did not help, and what remains

- An ahead-of-time cache for the command saved a tenth of its CPU time (1.46 to 1.56 s against 1.48 to 1.76 s), and was not adopted. A copy of an installation that changes the jars' times silently loses its class data archive, and then needs 2.5 s.
- **A camt.053 still scans the whole window**, at about 500,000 transfers/s, so all banks together cost banks times payments. An hour at 100,000/s would take each bank 12 minutes (calculated). That needs an index by participant, or one scan for many banks.
- An export of one participant did not become faster (5.7 against 6.2 s, with more rows), probably because the other banks' opening entries fill its pages.
- 3,000 caps on 600 shards take 26 to 28 s on 8 cores. That is five messages per cap and shard on five replicas, at 4 µs each, and the profile is flat.
- A filtered list reads one shard, then all, and then those with more elements, which makes three round trips. A bank's list of aliases scans all aliases of each shard that has one of its own.
- Both reads of a transaction id's lookup wait for a log entry of the present time, which only a 404 needs.

## Loads with a target

| Load | Target | Result | Runs and cores |
|---|---|---|---|
| 1.54 M holds expire together, beside 20,000 transfers/s | None refused | **Met.** p99 was 1,248 ms, and 97% were released after about 14 s. | 1, on 8 |
| One batch creates 10,000 banks | No 503 or 504 | **Met**, in 64 and 34 s | 2, on two cores that other work shared |
| 256 banks follow their events at 60,000/s | None refused; events' p99 <= 500 ms | **Met**: 411, 451 and 353 ms | 3, on 16 |
| The transfers' p99 meanwhile | Within 10% | **Met in two runs**: 364, 428 and 333 ms, against 335, 341 and 332 | 3, on 16 |
| A leg of a 100-leg split, in plain transfers | <= 3 | **Met**: 2.6 (2.9 with the fixed cost) | Median of 3, on 8 |
| A leg of a 2-leg split | <= 3 | **Missed**: 6.4 (5.7). It needs [fewer messages](group-tables.md#what-stands-in-the-way). | Median of 3, on 8 |
| Cold page of 1,000 entries | <= 1 MB; 1,500 pages/s | **Missed**: 6.5 MB and 142 pages/s of about 700 entries, at 21 ms of the read threads each | 1, on 8 |
| 1,024 banks with both endpoints, at 60,000/s | All finish | **Missed**: 52,200/s, and the rest got 429 | 1, on 16 |
| The same with endpoints that take 1.2 s | All finish | **Missed**: 49,400/s with 2% expired, and once 405/s | 2, on 16 |

The page was measured before d8ae2a95 raised the limit on a bank's concurrent reads. Nearly two thirds of its samples were lookups of the entries' transfers, and [this layout cannot reach 1 MB](statements-and-exports.md#the-cost-of-a-page).
In a later run, a test suite shared the cores, the nodes got 2.7 to 3.6 of them, and the load that fills the history collapsed, so it measured no page.

In the run with 49,400/s the cores were 89% busy and 5% stolen, and both workers of the profiled node never parked. At 30,000/s no payment failed with immediate endpoints and 118 of 300,000 got 429 with slow ones, but p50 was 2.4 and 4.8 s.
The run with 405/s is [unexplained](bugs/F770-endpoint-connections-run-out.md).
