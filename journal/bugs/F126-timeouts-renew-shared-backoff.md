# F126: One bank's timeouts keep the others from a healthy replica

A lead that a model acting as an independent tester found by reading, confirmed in a unit test only.

## How it showed

One participant's calls timed out at a replica every 100 ms. Another participant's call, which that replica would have executed, was never sent to it and got 503 after 4 s. That takes such timeouts at every reachable site.

## Cause

`Router` skips a replica for 200 ms after any failed call, and each further failure renewed that time for all calls. A failure can be specific to its request.

## Fix

A call that has waited 200 ms for a site tries all of them. Another bank's timeouts can still delay it that long, or send it to a more distant site.

## Tests

`RouterTest.executesACallWhileTheTimeoutsOfAnotherParticipantRenewTheBackoff` failed without the fix. `callsAFailingReplicaOncePerBackoff` shows that a call does not retry more often.
