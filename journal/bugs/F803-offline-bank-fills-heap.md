# F803: One offline bank's notices fill the heap

Found by a model acting as an independent tester.

**Symptom.** While 100 banks paid one whose endpoint refused connections, nodes exited with `OutOfMemoryError`, and again after their restart.

**Cause.** There were three.

1. The owner kept a decoded call for each undelivered notice, at about four times the counted 96 B, and each takeover built them all again.
2. The limit applied to each pair of banks, so many payers together took the whole state limit.
3. Each payment that was declined without a request still left a `cancel`.

**Fix.**

1. At any level, the owner keeps only the ids of the notices that cannot leave, and [loads them in pages](../notice-backlog.md).
2. From level 6, all payers' notices for a credit endpoint may take as much heap as remains free. A payer with at most a sixteenth of that may continue to twice as much, which keeps F53's fix.
3. From level 6, the owner logs `DeclineOfflinePayee` instead of a verdict. If the funds were held in the same epoch, no owner has asked the bank, and the notice is removed in the same command.
   The payer's bank and an ISO 20022 sender still get theirs.

**Options for the third part,** which were argued and not built:

| Option | Why not |
|---|---|
| Omit the notice of every `AB08` | A bank may answer with that code, and an earlier owner may have asked it. |
| Log the verdict and `RecordNoticeDelivered` together | If the bank's own approval came first, that would remove `credited`. |
| A flag in `SubmitVerdict` | It changes a released encoding. |

**A cluster that 0.5.0 has halted starts.** Five nodes with 2 GiB and 60 shards ran on ten cores of a host with a load average of 50 to 90. Each row is one run on the same data, at level 5.

| Binaries | Result |
|---|---|
| 0.5.0, 45,000 payments/s | Two nodes exited after 4.68 million declines. |
| 0.5.0, restarted | Three nodes exited again, and none of 6,002 payments between other banks completed. |
| Fixed | No node exited with 759 MB of state, and all 9,024 payments between other banks completed. The returning endpoint got 4,738,541 distinct `cancel`s within 15 s, which left 4 MB. |

**Cost.** An owner has 8 to 12 B per waiting notice, which the state limit does not count. At level 5, the notices can still reach that limit, and other banks then share what remains.
The console's column "Offline" counted delivered `cancel`s, and now counts the owners' declines as they happen.

**Tests.** `EndpointQueueTest.retainsFewCallsOfTheNoticesToAFailingEndpointAndDeliversAllAfterItsReturn`, `NoticeCapacityTest`,
`PayeeApprovalTest.cancelsAtAnOfflineBankOnlyIfAnEarlierOwnerMayHaveAskedIt` and `RelayScenarioTest.declinesOnlyNewPaymentsWhileNoSiteReachesTheBank`.
