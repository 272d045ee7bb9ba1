# F864: One bank's lookups by key fail the payments of others

Found by a model acting as an independent tester.

It is open.

**Symptom.** Beside one bank's flood of `get_transfer` by key, 8 to 19% of the other banks' payments got 429. No lookup was refused.

**Cause.** `ResultResolver` passes every single history read to the node's read threads at once, and those work in the order of arrival. `ReadScheduler` bounds only the reads that a worker starts per cycle.

In one run on eight shared cores, 130,000 lookups/s made the read threads use 2 to 3 cores, and the collector 1 instead of 0.2. Its pauses reached 472 ms, shards lost their owner 49 times, and 7.6% of the payments failed.
So the order of the reads is only one part: their backlog and their CPU time also delay the commits.

**Options,** argued and not built. A limit on running reads in `ResultResolver` would let a bank's reads of a hanging archive block its local ones. A refusal beyond a fixed count would refuse the burst of a stream on an idle node.
Neither bounds the CPU time. The reads should wait as rows in `ReadScheduler`, at a rate per bank that follows the worker's commit delay.

**Test.** `HistoryReadFloodTest` is expected to fail. It shows the order: another bank's lookup is answered after all 10,000 of the flood.
