# F31: An idle shard answers as of its last entry

Found by a model acting as an independent tester.

## How it showed

After midnight, a confirmed read showed the previous day's `daily_used`. A lookup found an expired key, whose retry then paid again.

## Cause

Reads took the time of the shard's last entry for the present.

## Fix

Confirmed reads use the wait of [F8](F8-ranges-omit-records.md). They need a log that has reached the present UTC day, and a lookup
or search of a key needs one that is at most 10 s old. A local read does not wait, but causes the entry too. Answering from the node's own clock
would need no entry, but could report a key as expired that the next write still finds.

The keys of updates need no change: a retry is resolved only when its own entry is applied, at that entry's time.

The cost is one commit per idle shard and day, and one for a key lookup on a shard without an entry for 10 s.

A reader whose cluster time is over 15 s ahead of the owner's would wait 5 s and fail. One wrong clock did not cause that in the simulator. A confirmed read needs
a majority, whose samples outvote a fast clock. An owner that restarted 5 minutes slow with two sites down delayed no lookup beyond 140 ms in 60 runs;
by the code, any entry of an owner with the right time advances its clock.

## Tests

`ReadTimeScenarioTest.showsTheDailyUsageOfThePresentDayOnAnIdleShard` and `findsNoExpiredKeyOnAnIdleShard`
