# F153: A node that was replaced and has rebooted does not count as a lost disk

Found by reading the code for [K16](K16-reboot-during-a-move.md), and confirmed in the consensus tests.

## How it showed

A replacement committed an entry with two other sites, and all three lost their disks. The replaced node had rebooted, and became the voter again. The recovery counted two lost disks instead of three, and finished
without the entry, without an operator's consent and without a new generation.

## Cause

A replica that learned of another node's higher incarnation recorded a lost disk only if it was not recovering already. After a reboot it stayed unverified.

## Fix

It records the lost disk in either case, unless that incarnation was voided. Such a shard now blocks until the operator forces its recovery.

## Test

`RecoveryTest.countsARebootedNodeThatWasReplacedAsLost`.
