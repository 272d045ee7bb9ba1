# F238: A returning node fences a newer forced generation

Found by a model acting as an independent tester, on real processes with right clocks.

## How it showed

One site was away while the other four rebooted three times, which put the epochs 130 to 141 s ahead of the clock. Three of those sites then lost their disks, the fourth was absent, and the operator forced
the recovery from the stale site. Its generation was lower than the absent node's. When that node returned, the other four set their replicas aside and every shard blocked.
After a second forced recovery, the ten transfers that had been acknowledged after the first were gone.

## Cause

Generations are ordered by their first term, `max(currentTerm + 20,000, wallMillis)`. That is the order in time only while no term is ahead of the clock. Two things put it ahead:

- Each replica of one recovery jumped again from the term that it had just learned from the previous one, which added up to 60 s.
- A recovery within 20 s of the previous one added the difference.

The jump cannot simply be smaller. A difference of 10,000 between two entries' terms is what marks a generation in stored logs, and the other 10,000 cover elections that only absent sites know of.

## Fix

`GenerationStart` handles a jump that would put the term ahead of the clock:

- A replica keeps the term if it has already jumped during this recovery, while the replying peers were in continuous contact, and no replying log has an entry of it. Every later commit then follows the start of a generation,
  which is all that its own jump would achieve. A forced recovery shares only a term that is marked as forced.
- Otherwise it waits until the clock has reached the new term, and does not count as blocked meanwhile.
- If the current term is already more than 2 s ahead, it jumps at once as before, because that wait would have no bound.

No quorum, frame or stored byte changes. A node of 0.3.0 still jumps by itself, and the others adopt its term.

`ChannelState.applySuspension` also ignores a generation below the known one. It is unchanged: that comparison discards delayed messages, and is right when generations increase.
Transfer ids and `LegTracker.mayHaveVoted` read the generation as a time after the lost entries, which it still is.

## Cost

A recovery that starts a generation within 20 s of the previous one waits for the rest of those 20 s. So does a replica that first hears a peer only after another's jump, unless three others recover first.

## Runs on real processes

The tester's script failed before the fix, with epochs 127 s ahead after two reboots and ten transfers lost. With the fix its setup cannot build up a lead, so a copy continued after three reboots.
No epoch was ahead of the clock, only the returning node set its replicas aside, and all ten transfers survived.

On real processes, a second reboot with a site away took 12.6 to 18.6 s, where the documents had promised 2 to 10 s; they now state the wait. The node logs nothing meanwhile. If a second site fails during it, the shard blocks as in [K19](K19-reboots-without-two-sites.md).

## Tests

`GenerationOrderTest`. Its two cases of missed recoveries failed before the fix. [F239](F239-forced-generation-while-terms-are-ahead.md) remains.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). A returning node is never compared with the forced generation. The wait for the clock stays, because it keeps epochs and transfer ids from repeating.
