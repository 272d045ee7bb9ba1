# F6: An update is applied after its 504, and undoes a freeze

Found by a model acting as an independent tester.

## Symptom

A site was cut off for 2 s. An unfreeze there got 504, a freeze at another site then got 200, and after the partition the account was open.

## Cause

A replica that loses its quorum answers its forwarded writes at once, but the transport keeps the frame and sends it again after the
partition. The owner accepts it until its deadline of 4 s. The same held for every `FencedWrite`: suspensions, fees, retention and the
release of holds. The router also repeated an interrupted release at another replica, so the first attempt could follow a 200.

## Fix

`FencedCall` withholds a 504 until the deadline has passed, plus 500 ms for the difference between the node's estimate of log time and the
owner's. An update therefore cannot take effect after any response to it. A `FencedWrite` without a key is never repeated by the router.

That does not protect a client that gives up earlier, or loses its connection. So from feature level 4, each shard keeps the latest deadline
of each account's or setting's updates for 4 s (`RecentUpdates`), and refuses an update whose deadline is over 250 ms earlier. Without that
tolerance, concurrent updates at two sites would refuse each other. A release of holds overwrites no value, and has only the first rule.

Cost: the snapshot of level 4 has the table, an overtaken update gets 503, an interrupted update gets its 504 after 4.5 s instead of about 0.5 s, and an interrupted release of holds gets 504 instead of failing over.

## Tests

`StaleUpdateTest.reportsUnknownOutcomeOnlyAfterTheDeadlineOfTheUpdate` and `OvertakenUpdateTest`.

## Second attempt

A model acting as an independent tester pointed out that a bank's frequent updates could get the operator's delayed freeze refused as overtaken. The operator's updates and the participant's
now have separate orders. `OvertakenUpdateTest.appliesTheDelayedFreezeOfTheOperatorAfterAnUpdateOfTheParticipant` shows it.
