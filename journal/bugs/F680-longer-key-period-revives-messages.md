# F680: A longer key period made old ISO 20022 messages valid again

A model acting as an independent tester found it by reading the code. With `key_hours` raised from 24 to 96, the gateway submitted a pacs.008 of 25 hours ago as a new transfer with a new deadline.
Only the key and the claim of its first execution then prevented a second payment, and the nodes may drop both after the old period. The submission was reproduced; the deletion and the second payment were not.

## Cause

A pacs.008 or pacs.004 was valid for half of the current `key_hours`, but raising that setting restores nothing that was deleted.

## Fix

The validity is at most 12 hours on either side of `CreDtTm`, which every period of 24 hours or more covers. [F681](F681-raised-short-key-period-revives-messages.md) covers shorter periods.
A constant 30 minutes would cover those too, but would refuse files and local times without an offset.

## Test

`IsoEndpointTest.submitsAMessageOnlyWithinAValidityThatALongerKeyPeriodDoesNotExtend`.
