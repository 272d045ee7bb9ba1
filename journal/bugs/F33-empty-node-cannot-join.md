# F33: An empty node cannot join once the initial machines are gone

Found by a model acting as an independent tester.

## Symptom

After every initial node had been removed, or replaced at a new address, an added or wiped node stayed at map version 0 and never caught up.

## Cause

A node without a stored map dials the addresses of the initial one. A peer sent its newer map only in reply to gossip, and this node's gossip reached nobody.

## Fix

When `PlacementAgent` gossips with a node that it has not heard for one gossip cycle, it also sends the map. The members know the node's address, and the frame is one that 0.3.0 accepts.
It costs at most one encoded map per tick of 200 ms while a node is silent.

Test: `PlannedWorkScenarioTest.sendsTheMapToAnEmptyNodeThatReachesNoPeer`.
