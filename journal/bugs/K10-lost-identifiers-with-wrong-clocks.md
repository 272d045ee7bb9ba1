# K10: Identifiers repeat if log time was ahead in the lost entries

Admitted in [lost-identifiers.md](../lost-identifiers.md). It is open.

## How it showed

`LostIdentifierTest.issuesNoIdentifierOfALostGenerationWhoseClocksWereAhead` is expected to fail. Two generations that start at the same log time give their first
participants and tokens the same ids.

## Cause

A generation starts its ids at 16 for each second of log time, and each change adds one. A lost generation whose clocks were ahead has used ids that a later one can reach: it
must start within n/16 s of that false time, where n is the number of settings changes, or make 16 changes for each second of the lead. A lost token then acts for the new bank only
at a gateway that still has the lost settings, which is a process that has run since the loss.

## Why it is open

The surviving state is the same whatever the lost entries issued, so no rule can avoid their ids with certainty. Random ids would collide as often as this coincidence,
because the released client has 31 bits for them. Carrying the token's hash to the shard would end the effect without unique ids, but changes every forwarded request. That was not attempted.

## Way out

After a forced recovery that followed wrong clocks, restart the nodes that were paused or cut off, which drops their cached settings.
