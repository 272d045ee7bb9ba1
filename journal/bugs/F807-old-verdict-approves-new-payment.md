# F807: An old pacs.002 approved a new payment

It was found by a model acting as an independent tester. A verdict on 5.00 arrived again after 25 hours, and approved a payment of 9,000.00 with the same `TxId`.

## Cause

The lookup took the newest holder and read no time. For one account it could not even reach the older holder, because both claims led to the newer transfer.

## Fix

A pacs.002 or pacs.028 means the newest holder that started before its `CreDtTm`, and is refused if an older one had not yet ended then. The time has a tolerance of 5 minutes, and without an offset that of all time zones. A verdict whose time fits the newest holder needs no further read.

A maximum age for verdicts was rejected, because a time without an offset can be 14 hours off. The time never excludes an only holder for the same reason, so the protection ends when `history_days` deletes the older payment.

## Test

`IsoReferenceScenarioTest.decidesANewPaymentOnlyByAVerdictOfItsOwnTime`, in three time zones.
