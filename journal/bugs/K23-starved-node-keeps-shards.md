# K23: A node that lacks CPU time keeps its shards

Seen in [the runs on busy hosts](../busy-hosts.md). The form below is fixed; those runs were not repeated.

## How it showed

In the simulator, an owner that ran for 20 ms after every pause of 300 ms kept its shard, and transfers at other sites took up to 9.8 s.

## Cause

A node was degraded once its apply lag stayed above 200 ms for 600 ms. A starved node catches up in each burst, which restarted that timer. A pause of the whole process did not count as apply lag at all.

## Fix

`RecurringDelay` measures the delay that the workers or the consensus thread reach in every half second, and the node reports it as its apply lag. The existing comparison with the peers then applies, so
pauses that they share degrade no node.

That alone stopped the shard: each pause outlasted the 300 ms of a leadership transfer, the leader started the next one at once, and it neither had its lease nor resigned. A leader that should transfer now resigns after 4 s even during a transfer.

Pauses of 200 ms or less still move no shard. With them, the slowest simulated transfer took 510 ms.

## Test

`StarvationScenarioTest.movesTheShardOfANodeThatRunsInShortBursts` and `movesNoShardWhileAllNodesPauseForLessThanALease`.
