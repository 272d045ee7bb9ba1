# F250: A resumed node applies an abandoned cluster command

Found by a model acting as an independent tester.

## Symptom

A site was paused between the readiness probe of `cluster undrain` and its request. The command timed out there and succeeded at another site, and `cluster drain` then succeeded too.
When the site resumed, the drained node was in service again. The routes for drains, nodes and moves, and those of `finalize-upgrade` and `force-recovery`, all took that path.

## Cause

Only the ledger's updates had the rules of [F5](F5-paused-site-undoes-freeze.md) and [F6](F6-update-applied-after-its-504.md). A change of the map is a compare-and-set, but against the map that the node reads when it gets to the request.

## Fix

The check of `FencedCall` moved to `InputFence`, and every write under `/v1/cluster` passes it before its audit record, and again after that record has committed. It also gets the deadline of 4 s, which is half of the command's timeout.
A change of the map checks that deadline after it has read the map. Every change advances the version, even one without an effect, so from that read on the compare-and-set excludes a later command.

`force-recovery` omits the second check of the input, because it waits up to 2 s for its peers and has no quorum, which that check takes for an interruption. It has the deadline.

The routes of a backup stay as they are. Each names its cut, and a registration never replaces another, so a late one undoes nothing, while a refusal would fail the backup.

Cost: a change that waits through a pause or for 4 s gets 503, which the commands repeat, except `force-recovery`. If it is refused after its record has committed, the audit log has the call without an effect, as for any other refusal.

## What remains

A delay outside the node, as in [K3](K3-delayed-update-overwrites-freeze.md). A command that is interrupted, rather than timed out, can still take effect until its deadline, unless the node detects a pause or the loss of its quorum first.
`force-recovery` and `finalize-upgrade` check the deadline when their handler starts, and not again on the thread that executes them.

`force-recovery` makes one attempt per node, so it exits with 3 after such a refusal, and the operator repeats it. A model acting as an independent tester showed that.

## Tests

`StaleClusterChangeTest`, and in `StaleUpdateTest`, `refusesAFencedExtraRouteThatWaitedThroughAPause` and `refusesAFencedExtraRouteWhoseAuditRecordIsDelayed`. They fail without `withFencing`. The tester's script passed 5 of 5 rounds on real processes.
