# What still grew with participants and holds

Creating participants was quadratic in 0.1.0. With persistent maps and changes sent as deltas it should have been linear, so this
measured it, and the new routes, on local clusters with 60 shards, no network delay and 1 GiB heaps. The host was shared: its load
average was 35 to 130 on 32 cores and differed between the runs, so the times show orders of magnitude and no more. Each ran once
unless two values are given.

## Participants

10,000 participants with one token each, from 32 connections, beside 5,000 transfers/s. No run refused a transfer.

| | 5 x 1, before | 5 x 3, before (load 84 to 133) | 5 x 3, after (load 36 at its start) |
|---|---|---|---|
| First and second 5,000 | 10.7 s, 9.4 s | 39 s, 48 s | 21 s, 22 s |
| Afterwards, p50 of the transfers | 19 ms | 80 ms | 28 ms |
| The same beside 200 requests/s with an unknown token | 20 ms | 227 ms | 33 ms |
| The same beside 50 event polls/s | 22 ms | 139 ms | 34 ms |
| Create and revoke a token | 123 ms | 326 ms | 78 ms |

The first run, with one node per site, hid the largest cost: a response from a replica of the same process is passed by reference.
With three nodes per site, every health poll, unknown token and event stream encoded all settings on the control shard's thread and
decoded them on another node.

- `GetSettings` now names the version that the reader has, and gets the content only if it is newer. A query for one token would
  also have fixed the unknown tokens, but not the other two readers.
- A revocation rebuilt the token index on every shard. It now removes one entry. The control shard still scans the tokens.
- Each approval post searched all participants for its id. The settings now have an index by id. This was found by reading, and not measured.

The console was a wrong guess: it never reads the participants.

## Holds

Medians on 5 x 1.

| | 2,000 holds | 200,000 holds |
|---|---|---|
| First page of 200 | 27 to 41 ms, cold | 12 to 17 ms |
| The list of a participant that has one hold | 12 to 20 ms, cold | 8 to 9 ms |
| Accrued fees; a sweep | 41 to 54 ms; 29 to 39 ms, cold | 19 to 22 ms; 16 to 18 ms |
| All pages, asking every later shard for each page | 0.2 s | 12.6 and 14.5 s; 24 and 26 s of CPU |
| All pages, reading the cursor's shard first | 0.3 s | 6.1 s; 12 s of CPU |

Reading the cursor's shard first costs a sparse list one more round per page. A list with a filter scans every saga row of each shard on
the apply thread. An index by party would avoid that, but every hold would pay for it in memory and on the write path, and the scan of
200,000 rows was not visible beside the round trips.
