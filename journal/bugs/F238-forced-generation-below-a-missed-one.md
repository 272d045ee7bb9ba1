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

## Tests

`GenerationOrderTest` is expected to fail.
