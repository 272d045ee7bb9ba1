# F55: A batch of large groups gets another bank's transfers refused

Found by a model acting as an independent tester.

## Symptom

One bank sent 1,000 groups of 100 legs with 2 KB of metadata. A third of another bank's 200 transfers/s from the same shard got 429.

## Cause

`WriteWindow` counts weight, but `AdmissionQueue` alternated by request. One such group weighs more than the whole window, so the other bank got
one transfer per commit.

## Fix

The queues get equal weight, by start-time fair queuing. A queue keeps its charge while it is empty and others wait, so sending one group at a time
gains nothing. Cost: a heap operation per queued write, and on a full shard a large group waits for as much weight of each other bank.

A write that is heavier than the window still fills it until it is applied, so the others wait for that commit.

## Tests

`FairQueueTest.admitsEqualWeightsOfParticipantsWhoseWritesDifferInWeight` and `keepsTheChargeOfAParticipantThatQueuesOneHeavyWriteAtATime`.
