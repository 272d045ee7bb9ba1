# K11: A cut-off node accepts a revoked token on its local routes

[Access](../../docs/access.md) admits it. A node that has not applied a revocation accepts the token for `/metrics`, the console's data and `force-recovery`. One with an empty disk and no quorum accepts the
revoked token of `init`. **Open.** `OperatorRoleTest.refusesARevokedTokenAtANodeThatHasNotAppliedTheRevocation` is expected to fail.

A node without a quorum cannot tell whether a token was revoked since. Refusing every token would disable the forced recovery, which exists only for that state.

Left to try: a forced recovery needs the replies of two peers, so it could use the newest settings that any reachable replica has. That closes the case in which one of them knows the revocation.
