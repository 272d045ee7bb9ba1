# F82: Refunds of recent transfers need the archive after a generation

Found by a model acting as an independent tester.

## How it showed

All hosts rebooted and four sites returned, with the archive unreachable. Refunds of transfers from just before the reboot got 424.

## Cause

The lookup of a refund total had no time bound for any original that preceded a generation of either shard.

## Fix

The bound is the credit's time, or the start of a gap in which the credit can have been lost. Only a saga that began before a generation of its own shard and was credited after it has none. That costs nothing.

## Test

`LossTest.readsTheRefundTotalOfARecentTransferWithoutTheArchiveAfterAGeneration`.
