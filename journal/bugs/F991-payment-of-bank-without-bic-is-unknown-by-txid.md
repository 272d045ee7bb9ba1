# F991: A payment of a bank without a BIC could not be answered by its `TxId`

It was found by a model acting as an independent tester. The verdict on a JSON payment with a `transaction_id` got `AG09`, and the payment expired. So did one whose id had a character that XML lacks.

## Cause

The receiver got the transaction id as `TxId`, which identifies a payment only together with `DbtrAgt`, and only if it arrives unchanged.

## Fix

Such a payment is delivered with its transfer id as `TxId`, as one without a transaction id is. The line's JSON fields still have the `transaction_id`.
Searching the ids of all banks without a BIC was rejected by reasoning: it needs one read per bank, and two of them can share an id.

The lookup uses the payer's present BIC. After that bank gets one, its earlier payments are found by `ClrSysRef` or `MsgId`.

## Test

`IsoReferenceScenarioTest.findsAJsonPaymentWhoseTransactionIdCannotIdentifyIt`.
