# F88: A forced recovery that had no effect loses writes later

Suspected by a model acting as an independent tester, and confirmed in the consensus tests and on real processes.

## How it showed

An operator forced a recovery while fewer than three sites were connected, so nothing happened. Later two stale sites returned before the ones that had the writes, and the recovery finished
without those, although nobody had repeated the command. A site with the only copy was also omitted if it restarted between the command and its reply.

## Cause

The command set a flag that lasted until the recovery ended, and permitted any three sites.

## Fix

`ForcedRecovery` requires a reply from each site that sends a frame after the command. It lapses if they are too few, or if one stays away for 10 s. A recovery that is already copying its log ignores the command.

## Cost

After stopping a node whose disk hangs, the operator repeats the command. The command's output does not say that it had no effect; `cluster status` still lists the blocked shards.

## Tests

In `GenerationTest`: `losesNoEntryToAnEarlierForcedRecoveryThatHadNoEffect` and `keepsTheEntriesOfASurvivorThatRestartsDuringAForcedRecovery`.
