# K11: A cut-off node accepts a revoked token on its local routes

The docs admitted it. A node that had not applied a revocation accepted the token for `/metrics`, the console's data and `force-recovery`. One with an empty disk and no quorum accepted the
revoked token of `init`. **Fixed for `force-recovery`, and for every node that reaches one that knows the revocation. Given up for reads at a node that reaches none.**

## Cause

A node learned tokens only by applying its log, or by a confirmed read. Both need a quorum. After a reboot, a replica whose recovery is blocked does not even replay the revocations in its own log.

## Fix

`OperatorTokenExchange` asks the connected nodes for newer operator tokens every second, and `OperatorTokenFile` keeps them over a restart. `force-recovery` asks once more, checks the token again, and
gets 503 unless two other sites have replied. A forced recovery needs those sites anyway, and a request to a lone node would otherwise take effect once it reconnects. The operator's valid token now also works at an empty node.

Cost: two small frames per pair of nodes and second, and one file sync per change of the settings, at most five per second. The file starts at feature level 4. Nodes that run 0.3.0 are not asked; a model acting as an independent reviewer pointed out that the others can be before the upgrade is finalized.

## What remains

A node that reaches no informed peer has the same input whether or not the token was revoked. It could only refuse every token, which would hide the metrics and `/v1/cluster/local` in every outage, where the runbook and the alerts need them.
If no connected node knows a revocation, the forced recovery loses that revocation too.

## Tests

`RevokedTokenTest` and `OperatorRoleTest.refusesARouteWithoutQuorumIfAPeerKnowsTheRevocation`. `OperatorRoleTest.refusesARevokedTokenAtANodeThatHasNotAppliedTheRevocation` shows the remainder, and is expected to fail.

## A regression

A model acting as an independent tester showed that `force-recovery` exited with 1, which means that nothing changed, when one cut-off node refused and the others had discarded writes.
It now exits with 3 then, and with 4 if a response is lost. `PartialForcedRecoveryTest` shows it.
