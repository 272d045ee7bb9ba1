# F113: A takeover gets a steady large bank refused

Found by restoring a [deleted test](T2-weakened-admission-tests.md). It was shown in `ClusterModel` only.

## How it showed

One bank sent single requests at 40% of the capacity for two minutes, and another at 1%. A change of owner then left a backlog of 1.5 s, and the large bank got 37,981 refusals, although the backlog
would have drained by itself. P12 promises none at the other sites.

## Cause

The overload limit waits after a change of owner. The dominance limit started at once for any participant above 2,000 writes/s that sent more than all others together, whatever had caused the delay.

## Fix

The dominance limit does not start while the cluster is settling and its rate is steady. A flood raises the rate, so it still starts the limit, and a limit that is in force stays.
The cost is that the small banks share the takeover's backlog with the large one, as they do with banks of their own size.

The limit still starts if retries raise the rate by 40%, or if the lost site served over 28% of it, because that site's average is lost with it.

## Tests

`OverloadModelTest.refusesNothingOfASteadyLargeBankDuringTheBacklogOfATakeover` failed without the fix. `limitsAFloodThatStartsDuringATakeover` covers the side effect.

One run of `noisy-neighbor` with the fix had 4,000/s from one bank and 400/s from the others, and killed a site after 90 s. The others had no miss, and the large bank had 2,260 in 110 s. The host had 3.3 cores of steal and other
busy processes, which start the limit too, and the report does not date those misses. So the run shows neither the bug nor the fix.
