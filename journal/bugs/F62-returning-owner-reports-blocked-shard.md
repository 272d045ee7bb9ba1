# F62: A returning owner answers 503 for a healthy shard

Found by a model acting as an independent tester.

## How it showed

The site's replica of the payee's shard was down. When the payer's shard returned to that site, its first transfers got 503, "Another shard that the request needs cannot commit".

## Cause

Every replica counts the timeouts of its unconfirmed messages, but a follower probes only its own site. It had counted more than six without asking any running replica, and used that count as the owner.

## Fix

`ChannelSender` restarts the counts when its replica becomes the owner. The cost: after a takeover, a shard that is really blocked is detected after 4.2 s, as at the start of its outage.

## Test

`LocalFaultScenarioTest.returningOwnerAcceptsTransfersToAShardThatItsSiteLacks`.
