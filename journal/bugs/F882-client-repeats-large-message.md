# F882: The Java client never finished a large message on a slow uplink

Found by a model acting as an independent tester. 1.5 MB at 2 Mbit/s ended with an unknown outcome. This repeats F65.

## Cause

A node is silent until it has the whole body, so the client started another attempt after 700 ms, which slowed the first. F65's upload window covers only batches.

## Fix

An ISO 20022 upload counts as active while the connection takes its bytes. For what the kernel has buffered, its idle timeout grows by the time that all the client's unanswered messages need at 512 kbit/s, which also covers many small messages.
A failed probe ends such an upload only once it has not advanced for 3 s, because the probe can wait behind it.

The upload window was not used: it is released by the response head, which a message with `wait` gets only after its payments. The cost: with over 32 KiB in upload, a dead site is left after about 4 s instead of 0.7 s, and a dead connection to a live node after 16 s per MiB.

## Test

`IsoRequestTest.uploadsEachMessageOnceOnASlowUplink`.
