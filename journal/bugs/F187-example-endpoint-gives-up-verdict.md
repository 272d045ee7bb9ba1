# F187: The example endpoint gave up a late verdict after two seconds

A model acting as an independent tester suspected it, and a test confirmed it. After ten failed attempts it dropped the verdict, so the payment expired. Every verdict also started at the first node, even after that had failed.

## Cause

`HttpVerdictSender` counted attempts and kept no state between verdicts.

## Fix

It retries until 10 s after the deadline, once a second after the tenth retry, and starts after the node that failed last. It still uses only the first address of a host name.

## Test

`HttpVerdictSenderTest`.
