# F681: Raising a key period below 24 hours makes expired messages valid again

It is the open remainder of [F680](F680-longer-key-period-revives-messages.md). With `key_hours` 1, a pacs.008 of two hours ago gets `DT01`. After a change to 24, the gateway submits it.
If the nodes have dropped the key and the claim of an earlier copy, it pays again; that step was not reproduced. The exposure ends 24 hours after the change at the latest.

## Cause

`Retention` does not record which keys an earlier period has let expire. It should store the key cutoff of the last increase, and `MessageValidity` should refuse a message that was valid before that time.

## Test

`IsoEndpointTest.keepsAMessageExpiredAfterAKeyPeriodBelowOneDayIsRaised` is expected to fail.
