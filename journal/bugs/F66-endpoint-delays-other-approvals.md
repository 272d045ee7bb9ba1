# F66: An endpoint that answers in one-byte chunks delays other banks' approvals

Found by a model acting as an independent tester.

## Symptom

One bank's endpoint answered each post with 2,000,000 chunks of one byte. Another bank's approvals took seconds, and some expired.

## Cause

`ApprovalPoster` has one event loop, which read up to 128 connections of that endpoint as fast as it could. The limit of 2 MiB counts content, not chunks, and applies to one response.

## Fix

`ReadPacer` charges an endpoint for the bytes and chunks of all its connections, and pauses the one that has just been read until that charge has drained.
It also charges twice the elapsed time of the read, but at most 50 ms, so that a collector pause costs an innocent endpoint little. Cost: a node reads at most 16 MB/s, or
200,000 verdicts/s, from one endpoint.

The first attempt had only the fixed charge. On a host where the thread got a tenth of a core, that charge drained during the read, and payments of the other bank still expired in three of four runs.

## Results

Each row is one run of five nodes on three cores of a host with a load average of 80 to 150. The tester's limit is 3 s. Cold nodes missed it there even without the trigger, so its unchanged
script has not passed; the warm runs add 45 s of ordinary approvals first.

| The other bank's payments | Expired | Slowest |
|---|---|---|
| Cold, 0.3.0, one-byte chunks | 20 of 97 | 7.8 s |
| Cold, fixed: one-byte chunks; 1.8 MB bodies; no trigger | 0 | 5.8 s; 5.1 s; 4.0 s |
| Warm, 0.3.0, one-byte chunks | 11 of 97 | 7.4 s |
| Warm, fixed: one-byte chunks; 1.8 MB bodies | 0 | 1.2 s; 2.5 s |

## Tests

`ApprovalPosterTest.limitsTheRateAtWhichOneEndpointsResponsesAreRead` and `ReadPacerTest`.
