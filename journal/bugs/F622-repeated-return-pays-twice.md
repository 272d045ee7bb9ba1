# F622: A repeated pacs.004 could return its amount twice

It was found by a model acting as an independent tester. A gateway was paused for 2 or 3.5 s after it had chosen a refund for a pacs.004. Meanwhile another refund of the same amount was declined, a recall opened, and a
repetition of the message accepted that at another node. The resumed gateway's refund then paid too, for 9 of 120 payments. The total stayed within the original's amount.

## Cause

The shard detected an intervening accept by comparing the refund total with the one that the gateway had read. The declined refund and the accept cancelled out.

## Fix

It compares the counter's version.

## Test

`PaymentReturnTest.returnsOnceIfAnEqualRefundIsCompensatedDuringThePause`.
