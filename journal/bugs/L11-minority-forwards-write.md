# L11: A minority site forwards a transfer after 3 s

Seen once in 487 requests by a model acting as an independent tester.

## Symptom

3.1 s after two sites were cut off together, a transfer sent to an isolated node got 504 instead of 503.

## Cause

A router refuses at once only if its own worker has a replica that lacks a quorum. Otherwise it tries the other sites, and an idle link counts
as responsive until pings go unanswered, so the first write on it is sent and its outcome is unknown. The simulator shows this for a worker
without a replica. The tester's cluster had a replica on each worker, and why that did not report the lost quorum is not known.

## Fix

A worker without a serving replica sends a write to another site only over a link that has answered a ping in the last 2 s. That holds for any
isolated node, whatever its replicas report about the quorum. Cost: the first write of such a worker on an idle link waits about 200 ms.

## Tests

`MinorityScenarioTest`.
