# F864: One bank's lookups by key fail the payments of others

Found by a model acting as an independent tester.

**Symptom.** Beside one bank's flood of `get_transfer` by key, 8 to 19% of the other banks' payments got 429. No lookup was refused.

**Cause.** `ResultResolver` passes every single history read to the node's read threads at once, and those work in the order of arrival. `ReadScheduler` bounds only the reads that a worker starts per cycle.

**Test.** `HistoryReadFloodTest`: another bank's lookup is answered after all 10,000 of the flood.
