# F239: A forced generation can be lower than a missed one while terms are ahead of the clock

Found by a model while it fixed [F238](F238-forced-generation-below-a-missed-one.md), and shown only in the consensus module's harness.

## How it shows

The term is already ahead of the clock: most clocks were fast during an earlier recovery, the cluster was restored less than a minute ago, or a node of 0.3.0 took part in a recent recovery. A site then misses a recovery that
starts a generation, and the operator forces the recovery from that site before the clock has passed the missed term. A node that returns with the missed generation fences the forced one, as in F238.
Shards that were not forced would also ignore the lower generation in `ChannelState.applySuspension`, and not reconcile.

## Cause

The clock is then useless for ordering, and both recoveries count from the same old term. The forced one cannot know how many jumps it has missed.

## Options

These were compared by argument, and none was built.

| Option | Why not |
|---|---|
| Wait for the clock in every case | After a clock error of an hour, a reboot with one site away would stop the ledger for an hour. |
| A larger jump for forced recoveries | It only moves the bound, and the engine reads the generation as a time: `mayHaveVoted` would defer expiry for that much longer. |
| Order generations by something other than the term | Elections, lineages, channels, ids and approval endpoints all compare terms, so the prevailing generation would have to be renumbered above the returning one. That needs new frames and stored formats. |

Starting the absent nodes with empty disks avoids the fence.

## Tests

`GenerationOrderTest.keepsAForcedGenerationWhileAllTermsAreAheadOfTheClock` is expected to fail.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). The returning node has another id and returns empty, whatever its generation. The test now passes, and asserts that the forced generation is the lower one. `LostClusterMapScenarioTest.keepsALaterChangeIfTheLostGenerationsClocksWereAhead` runs the production logic.
