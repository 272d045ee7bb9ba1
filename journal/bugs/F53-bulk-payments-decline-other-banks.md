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

## Second attempt

A model acting as an independent tester showed that a steady bank with 600 payments/s and 2 KB of metadata reached that eighth, because the bulk sender's notices delayed its own: up to 572 of 12,000 were declined.
The share is now half of the limit until the endpoint has four times the limit, and none was declined in two runs. The same test covers the thresholds.

A bank that sends several times as much can still reach its share behind a bulk sender. The whole limit for each bank would end that, but would let one offline endpoint fill a shard's heap.

## Third attempt

The original case still failed in eight of eight runs, with 2 to 13 answers of 429 for the other bank. The write window counts writes, so the bulk sender's large ones reached the owner's limit of 8 MiB of unapplied entries,
at which it refused everybody. Up to 12 MiB, `WriteReserve` now admits 1,280 writes per second of each participant. The case then passed twice.
`LargeWriteScenarioTest` shows it.

## Fourth attempt

A model acting as an independent tester showed that the second attempt's case still failed on a busy host: 456 to 1,396 of 12,000 were declined in four runs. The bulk sender's sagas in flight took the endpoint
to four times its limit, which cut the steady bank's share to 0.85 s of its notices. Each bank now counts toward that threshold with at most its share, so it takes eight of them. None was declined in three runs.
Cost: beside one bulk sender, an offline endpoint collects up to half of the limit from seven further banks, as it already could without that sender.

The same tester read that `WriteReserve` never admitted a group with a weight above 128. It now admits writes until the participant has reached that weight in 100 ms.

`asksForTheCreditsOfOtherBanksWhileOneBanksNoticesExceedTheLimit` and `WriteReserveTest` failed without these changes.
