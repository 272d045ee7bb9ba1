# F263: Nodes whose registration a forced recovery lost serve a second ledger

Found by a model acting as an independent tester.

## How it showed

Three nodes were added and received their sites' shards while the later survivor was down. The recovery was forced from that survivor, and the three nodes then returned with their disks.
They kept their map, elected owners in the abandoned generation and reported ready. An account with 1,000 paid 1,000 on each side.

## Cause

The transport drops frames to a node that is not in the map, so no reply with the newer map reached them. Before [F260](F260-lost-map-removes-recovered-replicas.md)'s fix this needed a change of the map after the recovery.

## Fix

A node sends its map to each peer that it does not hear. If the sender is no member, the receiver now dials it at its address in that map, and replies with its own. The sender sets its replicas aside.
The receiver keeps dialing that address until it restarts. The tester's script passes.
Another model acting as an independent tester showed the same for removed nodes of `init`, which have no address in the map. The receiver now also uses the address in its configuration; no tester has tried that change.

## What remains

Three such nodes are a majority of the abandoned generation, so they can serve until the map reaches them, and for as long as they are cut off. Three members whose new addresses were lost may do the same, which was not run.
A removed node of `init` is not reached by peers that have restarted with a configuration without it. None of these has a test. The runbook says to start such nodes with empty disks, which `add-node` and `replace-node` require anyway.

## Test

`NonMemberMapTest.sendsTheMapToAReturningNodeThatIsNoMember`.

## Since 0.5.0

With [the recovery id](../recovery-identity.md), any omitted node that a recovered node can dial stops within a round trip of its start, and sets its data aside. Three that are cut off, or that run at addresses which the map lists for other machines, still serve.
No message reaches them, as in [K13](K13-source-runs-after-restore.md). `AbandonedMajorityScenarioTest.commitsNothingAtOmittedNodesThatAreCutOff` is expected to fail.
