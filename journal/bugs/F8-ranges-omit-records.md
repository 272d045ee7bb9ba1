# F8: Consecutive ranges omit records

Found by a model acting as an independent tester.

## How it showed

Statements and exports of consecutive ranges, each read just after its end, lacked 1,493 of 33,338 entries with one slow site, and a few without a fault.

## Cause

An entry gets its time when the owner appends it, and is visible only once it commits. A confirmed read waits for the acknowledged
writes alone, so an entry dated before `to` could still be on its way. The next range then began after it.

## Fix

After its barrier, a confirmed read waits in `LogTimeQueue` until the applied log has reached the time that the request names in
`getMinLogTimeMillis`. For a range that is `to`, unless it is more than 2 s ahead of the cluster's time. Log time never decreases, so the range is then final.

An idle shard needs an entry. The replica sends a `FORWARD_FENCE` that covers no write, which owners of 0.3.0 log too. `PROPOSE_CUT`
would do the same, but every cut costs each open multi-shard read a capture.

The cost is one commit for the first such read of an idle shard, and a wait of up to 2 s for a `to` in the near future.

## Test

`ReadTimeScenarioTest.hasEveryEntryInConsecutiveRangesThatAreReadAtTheirEnd`
