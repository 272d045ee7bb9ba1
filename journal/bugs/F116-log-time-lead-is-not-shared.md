# F116: A lead of log time was not shared between nodes

Found by a model acting as an independent tester.

## How it showed

Three clocks were an hour ahead for 3 s. Afterwards some shards led by an hour and others by nothing. Every freeze of an account on the former got 503 at half of the nodes, and 20 of 72 groups expired early.
A node that was added later refused all account updates. That would have lasted 20 hours.

## Cause

`ClusterClock` learned a lead only from the logs on its own node, and frames carry only wall time. An update's deadline comes from the gateway's clock and a leg's from the coordinator's, and the shard compares both with its own log time.

## Fix

While a node's log time leads by more than 500 ms, `LogLeadReporter` sends it to every node twice a second, and they continue from it as from an entry. Only the time that continues from a log is sent, so a wrong wall clock cannot spread this way.
The receiver starts 20 ms lower, so the reports cannot hold each other up.

The cost is that the lead now reaches every shard, including those that logged nothing during the fault, and ends their retention early too. Any traffic or audit during the fault did that already.

Nodes that run 0.3.0 get no report, because they would take it for a latency histogram. The first fix sent none before level 4; a model acting as an independent reviewer pointed out that each peer's release is known.

## Tests

`LogLeadReporterTest`. One of its three tests fails for each of these changes: the receiver ignores reports, the wall time is sent, or older releases get reports. No test covers the schedule in `NodeReplicas` or the dispatch in `FrameDispatcher`.
