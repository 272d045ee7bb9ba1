# F166: SIGTERM dropped a request that waited for more than 30 s

Found by comparing the manual's pages: the runbook promises that a stopping node finishes its open requests, and a request can wait 56 s.

## Symptom

A hold was being approved for 33 s. Its node was stopped, and closed the connection without a response after 30 s.

## Cause

The stop's timeout covered the longest transfer, but not a hold's approval or the wait for admission.

## Fix

The stop waits for 60 s, and the systemd unit allows 75 s. The cost is that a client which reads nothing delays a stop by 60 s.

## Test

`NodeTest.answersOpenRequestBeforeGracefulStopEnds`.
