# K25: With default settings, floods take account ids, heap and disk from other banks

Listed as open in [the journal](../capacity.md), which also says why no default quota or id range was chosen.

| Case | Cause | Expected failure in `CapacityTest` |
|---|---|---|
| A bank creates the id that another is about to use. | Ids have no owner unless the operator assigns ranges. | `createsTheNextAccountOfAParticipantAfterAnotherHasRequestedItsId` |
| Nine banks flood accounts, and a small one can create almost none. | Each takes half of what is free. | `admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFlooded` |
| A long flood fills the disk. | The share covers two hours, and then the flood takes half of the rest. | `admitsTheTransfersOfAnotherParticipantAfterAFloodOfADay` |

## Status

Open; no further fix was tried. Each would refuse writes that programs for 0.3.0 may rely on. Id ranges and quotas prevent the first two.
