# F903: One bank's reads of its positions stalled the shards beside another's groups

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

One bank paid 6,000 legs/s in groups of 100, while another sent `get_positions` in five batches of 500 lines. A third bank's payments took seconds, and owners changed.

## Cause

Every capture of a report copied the committed groups of all banks on the apply thread, and every reply encoded them. Up to 256 equal reports ran at once per event loop.

## Fix

- `EqualQueryQueue` runs two equal queries of one caller at a time. The others share the next run, whose cut follows their arrival, so a burst waits for up to one more run.
- `BranchCaptures` gives a bank's report only the groups that it pays or is paid by. That is for many banks that each read once, which the queue does not bound. It still tests every committed leg.

The tester's script, one run each on a busy host:

| | Third bank's median, slowest | Its failures | Highest epoch | Reads beside the groups | Reads alone |
|---|---|---|---|---|---|
| Before | 3.12 s, 11.4 s | 12 of 134 | 4 | 4,232, and 768 got 503 | 63,000 |
| With the queue alone | 0.22 s, 0.34 s | 0 of 143 | 1 | 35,000 | 41,000 |

## Tests

`EqualQueryQueueTest`, and `GroupCutTest.capturesNoCommittedGroupForTheReportOfAnUninvolvedBank`, which failed before. `showsEachGroupWhollyOrNotAtAll` compares each bank's reports with the operator's at every step.
