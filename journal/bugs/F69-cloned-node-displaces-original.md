# F69: A running copy of a node makes its site lose shards

Found by a model acting as an independent tester.

## Symptom

A copy of a node, as from a machine snapshot, ran at an address that no peer dials. The peers repeatedly lost the original as an owner, and requests failed.

## Cause

`ConsensusLink` took each frame with another boot nonce for a restart of the peer. Each heartbeat of the copy thus replaced the original's summaries and its echo, until the original's next frame.

## Fix

While a link is connected, it drops the frames of another process that has not heard this one. The copy receives nothing, so it never has. Dropping a frame is always safe, and no frame changes.

A restarted peer is noticed only after a frame has reached it, or after the old process has timed out. A process sends no message before it has received a frame, so only heartbeats are lost.

Test: `ClonedNodeTest`.
