# F814: A pacs.028 got `ACSC` for a rejected recall

It was found by a model acting as an independent tester. It also got `ACSC` for a return that was never sent, and a camt.029 got `ACCP` after the money was returned.

## Cause

The translator ignored `OrgnlMsgNmId`, and reported the payment's status under the request's names. Every camt.029 that found a recall counted as recorded.

## Fix

A pacs.028 about a camt.056 reports the payment's latest recall, and one about a pacs.004 the transfer of its key. `OrgnlInstrId` carries the `CxlId` or `RtrId`. A rejection of a completed recall gets `RJCT`.

An earlier recall, and a return whose key has expired, are found only by their own `ClrSysRef`. Otherwise the request gets `AG09` with a text that says so. An index by id for the whole history was not worth a further record.

## Test

`IsoReferenceScenarioTest.reportsTheStatusOfTheRecallOrReturnThatARequestNames`.
