# F53: One bank's bulk payments get another bank's payments declined

Found by a model acting as an independent tester.

**Symptom.** While one bank sent bulk payments with metadata, 30% of another bank's payments to the same payee's bank were declined with
`AB08`, although its endpoint approved everything.

**Cause.** The limit on undelivered notices belonged to the credit endpoint, and declined every payer once one had filled it.

**Fix.** From level 4, `OutcomeNotices` also counts the notices by the payer's participant. At the limit, only a participant that has caused
an eighth of it is declined, and the share of the heap is that participant's too. The counts follow from the stored notices.

**Cost.** An endpoint that stays offline can collect a further 8,192 notices or 1 MiB per paying bank and shard, within the shard's heap. The
bank that exceeds the limit is still declined with `AB08`.

**Test.** `PayeeApprovalTest.asksForTheCreditsOfOtherBanksWhileOneBanksNoticesExceedTheLimit`.
