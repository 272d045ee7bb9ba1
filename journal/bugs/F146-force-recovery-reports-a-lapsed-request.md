# F146: `force-recovery` reports success for a request that lapses

Suspected by a model acting as an independent tester, and confirmed against a mock and on real processes.

## How it showed

The command printed `Forced the recovery of shards` and exited with 0, although a shard had too few sites and stayed blocked.

## Cause

A node accepts the request at once, and acts on it only once the absent sites have been silent for 5 s. The command reported the acceptance.

## Fix and cost

The command polls each node until its forced shards have recovered, for up to 20 s by default. It prints `Forced` only for those that are no longer blocked, and names the others and exits with 4. That code also fits a
recovery that still waits for a slow site. A script that expected 0 beside a shard that cannot recover now gets 4, up to 20 s later.

## Test

`PartialForcedRecoveryTest.reportsNoSuccessIfTheRequestLapses`.
