# F530: Some account creations get no result for 90 s

Seen in three attempts on [50 machines](../hundred-machines.md#the-target-size), whose generators created a billion accounts at about 5 M/s in streamed batches. It is fixed.

## Cause

A stream that carries most of a shard's writes stays in the fair queue instead of being refused, and had no timeout while its flow advanced. The generators' windows grew while most answers were fast, to about 16 M lines in all.
Those lines accumulated at the few replicas that were slower than their share: `sagaledger_admission_waiting_requests` stayed above 750,000 on three nodes for over a minute, and reached 7.3 M on one.

## Fix

A stream's line gets 429 after 30 s in the queue, so its client can use another site (`FairQueueTest.limitsTheWaitOfAFlowThatAdvancesSlowly`). A late answer shrinks the generator's window by the square of its lateness.
The next two attempts had no such failure, but created only 2.3 M accounts per second, on slower processors. The generator's part in that loss was not measured.

## Wrong guess

That the shards waited for issuance allowances, because the first failure came at half of a currency's limit and the next attempt, with less money, passed. It recurred with a quarter of the limit.
The generators' errors also seemed simultaneous, but each printed its error only when its other threads had finished.
