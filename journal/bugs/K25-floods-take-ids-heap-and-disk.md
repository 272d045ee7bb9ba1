# K25: With default settings, floods take account ids, heap and disk from other banks

Listed as open in [the journal](../capacity.md), which also says why no default quota or id range was chosen.

## Cause

Ids have no owner unless the operator assigns ranges. Of the heap and the disk, a participant may take half of what is free. Nine floods in turn therefore left a 512th of the heap within seconds, and
one flood halved the free disk every two hours.

## Fix

From level 4, `CapacityGuard` also counts recent growth. That tells a flood from a large bank that grows slowly, which a limit on the holdings would refuse first.

- **Heap.** Once less than a fifth is free, a participant's accounts of one to two hours may take an eighth of the rest. The rule applies only while some participant's accounts exceed what is free, so it refuses nothing
  on a heap that follows the [sizing rule](../../docs/scaling.md#heap).
- **Disk.** A participant is also refused while less is free than a 48th of its history of one to two days. A flood thus leaves 2% of what it took for at least a day. An even load is first refused at the same time as before.

On a real cluster with heaps of 320 MiB, nine floods in turn got 366,975, 214,544, and then 16,000 to 24,000 accounts each. A tenth bank then created all of its 2,144. The disk rule ran only in tests.

Cost: two more counters per participant and shard, in the checkpoints too. On an undersized heap, a bank's bulk creation of accounts is refused earlier. On a nearly full disk, the largest bank stays refused instead of getting half of the rest every two hours.

## What remains

| Case | Why | Way around |
|---|---|---|
| A bank creates the id that another is about to use. | Its request equals that of a bank whose ids are interleaved with the other's, which 0.3.0 allows. No rule can refuse one and admit the other, and one id cannot name two accounts, because payers name their payees by id. | Id ranges, or random ids |
| Nine banks flood accounts in turn, each for a day. | Each then looks like a growing bank. Accounts are never deleted, and the sizing rule lets the first bank have half of the heap, so the shares of the later ones must shrink. The fix only turns seconds into hours per flood. | Quotas, and the heap alerts |
| One bank floods the disk for a week. | History is kept for ever by default, and the flood then equals the largest bank's ordinary load, which fills any disk too. A longer window would only postpone it. | Retention or an archive, and the disk alerts |

A model acting as an independent reviewer checked these arguments against the code. The first holds. The other two show only that a flood looks like a large bank, and overlook a reserve:
the last few percent of the heap and the disk could be kept for participants that use less than an equal part of it. Large banks would be refused that much earlier. That has not been tried.

Floods of holds still halve the free heap at once. No limit on their growth was tried, because the operator can release them.

## Tests

In `CapacityTest`, `admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFlooded` and `admitsTheTransfersOfAnotherParticipantAfterAFloodOfADay` were expected failures before the fix.
`admitsEveryAccountOfParticipantsThatFollowTheSizingRule` covers the side effect.

Three tests are expected to fail: `createsTheNextAccountOfAParticipantAfterAnotherHasRequestedItsId`, `admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFloodedForADayEach` and `admitsTheTransfersOfAnotherParticipantAfterAFloodOfAWeek`.
