# F893: Four misleading displays of the console

Found by a model acting as an independent tester. Each test is in `ConsoleTest`, and failed before the fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| At 390 px, 0.55 and 9,637.53 read as one number. | Cells had no horizontal padding. | They are 12 px apart, and a wide table scrolls below its panel's header. | `separatesTheCellsOfATableOnAPhone` |
| Typing in a filter replaced an error with "No participant has a cap", or with "0 of 0 are available". | An error stored an empty list, as did the time before the first response. | An unknown list is null, and is not rendered. | `keepsTheErrorOfAPanelWhenItsFilterChanges` |
| `AB08` was explained as the bank's decline. | The text depended only on the reason. | Transfers and groups name the platform's causes. A bank may give that code too, and the text says so. | `countsAndExplainsThePaymentsToABankThatHasSignedOff`, which failed earlier, at its count |
| A recall's key was reported as unused. | The search tries each account, but that key is scoped to the recalled payment. | The result says that it omits recalls. Finding them would need a new index or a scan of the history. | `showsTransferStepsAndKeepsMarkupAsText` |
