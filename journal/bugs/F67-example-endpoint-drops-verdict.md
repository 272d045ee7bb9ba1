# F67: The example endpoint dropped a verdict after a 502

Found by a model acting as an independent tester. With a reverse proxy in front of a dead node, approved payments expired although the next node was healthy.

## Cause

`HttpVerdictSender` retried only 429, 503 and 504.

## Fix

It retries every 5xx, and also 408 and 424. A repeated verdict is harmless.

## Test

`HttpVerdictSenderTest`.
