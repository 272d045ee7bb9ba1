# F42: A node with hung reads never answers

Found by a model acting as an independent tester.

## How it showed

With every `pread` of one node blocked, a retry at that node had no answer after 75 s, and a rebuild never left that node as its source.

## Cause

A read of local history had no timeout. The watchdog noticed the blocked thread and the node handed over its shards, but the calls that it had accepted kept waiting, and so did
their key reservations and the pages queued behind them. The rebuild is part of [F41](F41-copies-never-end-on-slow-links.md).

## Fix

While the watchdog reports a blocked read thread, `LocalReads` fails each read that is 4 to 5 s old, and the router asks the next site. Until the tasks of those reads have ended, the replica's
further reads fail at once. The node stays ready, because it answers.

A plain timeout would also end a deep audit or a long queue, which make progress. A first version failed at once only after 32 timeouts. A participant's pages run one at a time, so each of them waited 5 s.

The cost: if reads block for 5 s in all five sites, a request gets 503 or 504 after up to 25 s, where it used to wait. One read that never returns sends all history reads of its replica to other sites.

## Test

`LocalFaultScenarioTest.failsOverEveryReadOfANodeWhoseReadsHang`. The simulator has no watchdog, and reports its suspended read threads instead.
