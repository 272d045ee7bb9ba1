# F1012: A pacs.028 got `RJCT` for a paid return if two ids collided

It was found by a model acting as an independent tester. `OrgnlInstrId` was the payment's `InstrId`, and also the `RtrId` of another payment's return in the same pacs.004, as with counters.

## Cause

`StatusRequestTranslator` read the message's record for the payment only if the id had no record. It did not if the id had the record of another payment.

## Fix

Both cases now read the record for the payment, which costs one more read. A colliding return that was rejected without a payment still gives its `RJCT`, because it can be meant for this payment.

## Tests

`IsoStatusScenarioTest.reportsAReturnWhosePaymentsInstrIdIsTheRtrIdOfAnotherPayment` fails without the fix.
