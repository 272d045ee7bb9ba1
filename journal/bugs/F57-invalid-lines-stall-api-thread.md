# F57: Batches of invalid lines stall the API thread

Found by a model acting as an independent tester.

## Symptom

One bank posted 12 batches of 4 MB whose lines were `x`. Another bank waited 9 s at the median.

## Cause

`BatchStream` bounded its turn on the event loop in bytes. An invalid line of two bytes costs an exception, a new parser and an error result, and
reaches no shard, so no admission limit slowed it.

## Fix

`ParticipantQueue` charges an estimate of the CPU time of each invalid or blank line, in the way that it spaces replays, and a batch pauses after such a line
while the participant is above 30% of one thread. The estimate is fixed, because measured time would include collector pauses. Lines that get 429 are not charged.

Cost: per node, a participant gets results for about 15,000 invalid lines per second.
Its batches without such lines do not pause.

## Tests

`BatchTest.slowsABatchWhoseLinesStartNoOperationAndServesTheOthers`.
