# F966: Changes of many aliases invalidate the attestations of others

It is open. A model found it by reading the code for [F866](F866-closures-fail-alias-payments.md), and it has not been run on real processes.

**Cause.** `ChangedAliases` keeps only the aliases of a shard's latest barrier, and reduces earlier ones to 64 buckets. While a bank moves or deletes hundreds of a shard's aliases per second, an attestation that has waited for two barriers,
which is 0.5 to 1 s, is nearly always stale. The worker resolves it again, and answers 503 if every attempt of 10 s waits that long.

**Plan.** Resolve an alias again when its payment leaves the fair queue, so that no attestation waits there.

**Test.** `AliasTest.keepsAcceptingAnAttestationAfterTwoBarriersOfOtherAliases` is expected to fail.
