# F242: A node that joins a forced generation can make a healthy replica recover again

Found while fixing [F241](F241-returning-node-spreads-abandoned-incarnations.md), in the consensus tests.

## How it shows

A site reboots while the later survivor is down, and loses its disk. It starts empty only after the forced recovery, so it never receives the command. An absent site that knows of the reboots returns,
and is not fenced, because the generation has all its entries. The healthy replica then counts as lost, and recovers once more. That needs three other recovered sites, or all five.
No entry is lost. By the code, a survivor whose replacement only the absent site knows is affected in the same way, and so is a site whose forced recovery release 0.3.0 ran.

## Cause

The site's incarnation counts from the survivor's, and the returning replica keeps a higher one when it joins. An incarnation does not name its generation, so the site cannot tell that one from a replacement's.

## Why it is open

F241's file lists two fixes. One weakens the recovery quorum, and the other takes the voiding of an incarnation from ordinary moves. Tagging each incarnation with its generation changes a format that 0.3.0 reads.

A model acting as an independent tester got a block on real processes, in 4 of 10 runs. The recovery had lost a move off the survivor. Two absent members returned together and were fenced, the healthy survivor began to recover too,
and every shard stayed blocked for the 40 s observed. The likely cause is the one above; it was not traced, and no fix was tried.

## Test

`AbandonedIncarnationTest.keepsAVoterThatRecoveredAfterTheCommandWhenAReturningSiteJoins`, which is expected to fail.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). No returning node brings an incarnation. The test now passes.
