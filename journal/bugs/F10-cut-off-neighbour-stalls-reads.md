# F10: A cut-off neighbour node stalls event streams and group retries

Found by a model acting as an independent tester.

## Symptom

Node s1n2 lost its links to the other sites. At s1n1, which stayed ready, event streams omitted the shards of s1n2 without an error, and
the retry of an ended group got 504 after 57 s.

## Cause

A replica without a quorum answers local reads, so that a minority site can serve them. Streams poll with local reads and took the empty pages
for an idle shard. A group's local read waited on that replica for a log entry that it could not receive.

## Fix

A replica that does not serve refuses a read that would wait, so the router tries the next site. A stream checks with a confirmed read after
2 s in which a shard has shown nothing new, and stays with confirmed reads while they fail or return full pages.

Cost: one confirmed read per idle shard and stream every 2.5 s. Confirming every poll would add a round trip to each event.

## Tests

`EventStreamTest.deliversTheEventsOfAShardWhoseLocalReplicaIsCutOff`, `EventStreamTest.endsIfAShardAnswersOnlyLocalReads` and
`ReadScenarioTest.waitsForAGroupAtAnotherSiteIfTheNeighbourNodeIsCutOff`.

## Second attempt

A model acting as an independent tester found a regression: with 17 streams, each may read one page at a time, and the confirmed reads of 60 idle shards took those turns, so a busy shard got 64 events/s.
Such a read now asks for one transfer and takes no turn. `EventStreamTest.deliversEventsWhileTheConfirmationsOfIdleShardsAreSlow` shows it.
