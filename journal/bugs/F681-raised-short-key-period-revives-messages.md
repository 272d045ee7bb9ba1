# F681: Raising a key period below 24 hours makes expired messages valid again

It was the remainder of [F680](F680-longer-key-period-revives-messages.md). With `key_hours` 1, a pacs.008 of two hours ago gets `DT01`. After a change to 24, the gateway submitted it.
If the nodes had dropped the key and the claim of an earlier copy, it would have paid again; that step was not reproduced.

Lowering the period had the same effect. A message that is dated 11 hours ahead, as a local time without an offset can be, pays at once under a period of 24 hours. Under one of 1 hour it was valid again 11 hours later, when its key had expired.

## Cause

`Retention` did not record what earlier periods had permitted.

## Fix

From feature level 5 the control shard stores a `ReplayGuard` in `Retention`, and sends it to the other shards as a snapshot of the settings.

| Change below 24 hours | Rule |
|---|---|
| Raised | A message that had expired stays expired. |
| Lowered, and a participant has a BIC | Keys last 24 hours for one more day. Refusing the messages that may have paid would have refused all new ones for 12 hours. |

## Tests

`ReplayGuardTest`, and `IsoEndpointTest.keepsAMessageExpiredAfterAKeyPeriodBelowOneDayIsRaised`.
