# F951: A replica without a quorum attested payees

A lead of a model acting as an independent tester, confirmed in the simulator.

## How it showed

With three of the five replicas of the payee's shard paused for 2 s, the other two still answered `FindPayee`. A transfer with that attestation settles at once, and sends a credit that
cannot commit. Every read of its payer then waits for that credit, so for the whole outage, although the payer's shard is healthy.

## Cause

`FindPayee` is a local read, and a replica that is cut off answers those. Only the refusal of transfers to a stalled channel, after 4 s, limited the effect.

## Fix

A read can declare `needsQuorum`. `CallExecutor` refuses it on a replica that does not serve, and the transfer then asks the payee's shard: it stays `crediting`, and its payer stays readable.

The refusal is `no_quorum`. The router's own `NOT_SERVING` was considered, but it starts a backoff that also delays the local reads of that replica. The resolution of an alias is unchanged, because it sends no credit.
A payment that starts before the replica has noticed the loss of its quorum still gets an attestation. No protocol can avoid that without the reply that attestations exist to save.

## Test

`DisclosureScenarioTest.attestsNoPayeeWhoseCreditCannotCommit`, which failed before.
