# F993: A multi-account read counts the legs of a group ahead of other entries

Open. Found by a model acting as an independent tester, in its review of the fix of [F818](F818-multi-account-read-shows-foreign-balance.md).

## How it showed

With groups as the traffic, 306 of 2,504 balances were in none of the account's entries. 0.4.0 did the same.

## Cause

The read shows all legs of a group or none, so it adds the legs that a payee's shard has not applied at the cut. That shard can apply other entries first.

## Why it is open

No choice of entries gives both properties. If one payee applies the groups in the order 1, 3, 2, 5, 4 and another in the order 2, 1, 4, 3, 6, no two of their balances include the same groups while the traffic lasts.
Repeating the cut would then never end, and counting the missing legs as held would show a group as partly paid. A fix needs one order of all groups' credits, or a read that pauses them. Neither was built.

## Test

`GroupCutTest.showsTheBalanceOfAnEntryWhileAGroupIsPartlyCredited` is expected to fail.
