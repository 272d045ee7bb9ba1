# K23: A node that lacks CPU time keeps its shards

Seen in [the runs on busy hosts](../busy-hosts.md). It is fixed. [The straggler detector](../stragglers.md) has replaced the first two fixes below.

## How it showed

In the simulator, an owner that ran for 20 ms after every pause of 300 ms kept its shard, and transfers at other sites took up to 9.8 s.

## Cause

A node was degraded once its apply lag stayed above 200 ms for 600 ms. A starved node catches up in each burst, which restarted that timer. A pause of the whole process did not count as apply lag at all.

## Fix

`RecurringDelay` measures the delay that the workers or the consensus thread reach in every half second, and the node reports it as its apply lag. The existing comparison with the peers then applies, so
pauses that they share degrade no node.

That alone stopped the shard: each pause outlasted the 300 ms of a leadership transfer, the leader started the next one at once, and it neither had its lease nor resigned. A leader that should transfer now resigns after 4 s even during a transfer.

Pauses of 200 ms or less still move no shard. With them, the slowest simulated transfer took 510 ms.

## A second starved node

No node gave up its shards for slow workers while any peer was degraded, whatever that peer's fault and however long it lasted. In [a run on real processes](K20-one-fault-fails-requests-on-starved-hosts.md#on-real-processes), a node that was stopped
for three quarters of the time kept its shards for 12 s, until another node's backoff had ended, and transfers took up to 15 s.

The rule prevents a cascade, in which each handover overloads the next node. A second node may now hand over if three other peers are connected and not degraded. It does so at once if its process
pauses, which no handover causes. For a lag of its workers it waits until the peer has been degraded for 15 s.

## Peers that lag too

A node that lags by less than 2 s kept its shards while two of its four peers lagged by more than 50 ms. Three slow nodes of five look like an overload, in which a handover only moves the
backlog. A comparison with a multiple of the peers' lag [was tried](../starved-node.md#options), and cascaded after a total power loss. The comparison now uses the peers' worst recent delay and their lower median, and needs 10 s while they lag.

## Tests

In `StarvationScenarioTest`, `movesTheShardOfANodeThatRunsInShortBursts` and `movesTheShardsOfTwoNodesThatLackCpuTimeOneAfterTheOther` failed without their fixes, and `movesNoShardWhileAllNodesPauseForLessThanALease` covers a shared fault.
In `DegradedNetworkTest`, `movesGroupsFromASecondSlowNodeButNotFromAThird` failed without the second fix, and `movesGroupsFromTheSlowestNodeWhileTwoPeersLagSlightly` failed without the detector.
