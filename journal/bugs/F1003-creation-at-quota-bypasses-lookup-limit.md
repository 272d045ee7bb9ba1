# F1003: A bank at its alias quota tested aliases without the lookup limit

Found by a model acting as an independent tester, as a remainder of F885. With a quota of 0, 6,000 values were classified in 1.3 s.

## Cause

A creation gets `alias_exists` for a hit and `quota_exceeded` for a miss. Neither left an alias or counted as a lookup.

## Fix

A creation that a quota or the capacity refuses counts as a lookup. For the next 10 s, so does the participant's `alias_exists` at that node, because a 429 for misses alone would identify them.
Counting every `alias_exists` was rejected, because it would limit a repeated bulk registration to 100 per second. Checking the quota first would change apply, and so would not help at level 5.

## Test

`AliasLookupLimitTest.countsRefusedCreationsOnlyWhileAMissLeavesNoAlias`.
