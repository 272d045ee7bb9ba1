# F885: Deletions revealed aliases without the lookup limit

Found by a model acting as an independent tester. `delete_alias` answers 403 for another bank's alias and 404 for an unknown one, at any rate.

## Cause

Only `lookup_alias` was counted. `update_alias` had the same fault.

## Fix

A move or deletion that ends with 403, 404 or 412 counts as a lookup, and gets 429 beyond the limit. Counting every request would limit a bank's changes of its own aliases to 100 per second, and one status for both cases would break clients.

A creation's 409 still shows that an alias exists. Replacing it with 429 would hide nothing, because a miss succeeds. Each miss leaves an alias, which the operator sees and the quota counts. F1003 covers a bank at its quota.

## Test

`AliasLookupLimitTest`.
