# F66: An endpoint that answers in one-byte chunks delays other banks' approvals

Found by a model acting as an independent tester.

## Symptom

One bank's endpoint answered each post with 2,000,000 chunks of one byte. Another bank's approvals took seconds, and some expired.

## Cause

`ApprovalPoster` has one event loop, which read up to 128 connections of that endpoint as fast as it could. The limit of 2 MiB counts content, not chunks, and applies to one response.

## Fix

`ReadPacer` charges an endpoint for the bytes and chunks of all its connections, and pauses the one that has just been read until that charge has drained. The charge is
fixed, because measured time would bill an endpoint for a collector pause. Cost: a node reads at most about 16 MB/s, or 200,000 verdicts/s, from one endpoint.

## Tests

`ApprovalPosterTest.limitsTheRateAtWhichOneEndpointsResponsesAreRead`.
