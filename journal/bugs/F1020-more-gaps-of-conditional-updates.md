# F1020, F1021, F1022, F1023: More gaps of the conditional updates

They were found by a model acting as an independent tester, in [the fix of F977](F977-gaps-of-conditional-updates.md). With each of the first three, a forbidden payment completed.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F1020 | Two concurrent `participant quotas` for different quotas exited with 0, and one change was lost in 4 of 8 rounds. | The command merged the omitted quotas before the client read the version. | `updateQuotas` reads them after the version, and merges again after a 412. | `AbandonedUpdateTest.mergesAQuotaWithAConcurrentChangeOfAnotherOne` |
| F1021 | An abandoned switch to pull ended an approval whose URL was set later. | The URL, the flag and `delivery` decide one approval, but each had its own version. | They share one version per role. | `AbandonedUpdateTest.keepsALaterApprovalUrlAfterAnAbandonedSwitchToPull` |
| F1022 | After a 409 for an invalid combination, the client sent the update again without `if_match`. That attempt was delayed, and undid a later approval. | It took every `conflict` for an unfinalized upgrade. | It also compares the start of the detail. | `ConditionalUpdateTest.keepsTheConditionAfterAnotherConflict` |
| F1023 | An update got 412 beside an identical one. | The client compared a BIC of 8 characters, or unlimited quotas, with the list's normalized values. | It accepts both forms. | `AbandonedUpdateTest.appliesAnUpdateThatAnIdenticalOneHasOvertaken` |

The tests of F1021 and F1022 failed before their fixes. Only the tester's scripts showed the other two on the earlier code.

| Other option | Why not |
|---|---|
| F1020: a `PATCH` of single quotas | It needs a new log entry, and would not work before the finalization. |
| F1022: an error code for the feature level | An owner of 0.5.0 writes that refusal. |

## Cost

`participant quotas` lists the participants twice. A change of `delivery` and a concurrent one of an approval can now get 412. Before the finalization nothing is conditional, so two quota commands can still lose a change.
