# K10: Identifiers repeat if log time was ahead in the lost entries

Admitted in [lost-identifiers.md](../lost-identifiers.md).

## How it showed

Two generations that start at the same log time gave their first
participants and tokens the same ids.

## Cause

A generation starts its ids at 16 for each second of log time, and each change adds one. A lost generation whose clocks were ahead has used ids that a later one can reach: it
must start within n/16 s of that false time, where n is the number of settings changes, or make 16 changes for each second of the lead. A lost token then acts for the new bank only
at a gateway that still has the lost settings, which is a process that has run since the loss.

## Fix

A shard accepts a token only with the id of its participant. From feature level 4, a participant that is added after a generation has a hash of its name added to its id. The token ids
still follow the clock, so right clocks exclude every lost token as before. With the coincidence above, a lost token acts for another bank with a probability of 2^-31.

The API shows no participant id, but whatever is ordered by them no longer follows the order of creation. A cluster that was created at level 4 records that level in its settings at the first jump, because every shard computes the id from those alone.
The test is `LostIdentifierTest.issuesNoParticipantIdOfALostGenerationWhoseClocksWereAhead`.

## Operators' tokens

An operator's token has only its own id. The surviving state is the same whatever the lost entries issued, so no rule can avoid their ids with certainty. An id with a hash in it would make a repetition unlikely, but the lists
show token ids without times, so an operator who revokes the lower of two ids would revoke the newer token half of the time.

So the number can still repeat, and is no longer enough. From level 4, a gateway sends 31 bits of the token's hash with the id of each operator's token that follows a recovery, and the shard refuses a mismatch. With the coincidence
above, a lost token acts as the new one with a probability of 2^-31. Each such request has up to 4 more bytes, and so has every write beside it in a log entry.

The test is `LostIdentifierTest.acceptsNoOperatorTokenOfALostGenerationWhoseClocksWereAhead`.
