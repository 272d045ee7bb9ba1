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

## A reserve for light banks

A model acting as an independent reviewer proposed to keep the last part of the heap for banks that use little. From level 4, `HeapReserve` takes a fortieth of the state limit out of what counts as free for new accounts and sagas.
A bank may use all of it if it has less of that table than an equal part of what is free. A further flood thus takes one such part instead of half. The rule applies only while some bank's accounts, or sagas, have
reached what is free, so it refuses nothing on a heap that follows the sizing rule. It stores nothing.

On a real cluster with heaps of 320 MiB, 18 banks flooded holds in turn, in one run each:

| | Holds of the 1st, 6th, 12th and 18th flood | A 19th bank's 200 transfers and 100 accounts |
|---|---|---|
| Before | 22,871, 1,106, 37, 1 | All refused |
| After | 21,664, 1,165, 77, 36 | All succeeded |

Cost: once a bank has reached its share, the share of the others that are not light is smaller by the reserve. If less than the reserve is free by then, only light banks grow.

Two variants were rejected by calculation. Refusing all but the light banks once only the reserve is free hits a medium bank after five floods, where halving leaves it more until about the tenth. A reserve of an eighth would protect more banks,
but on a heap that is three quarters full, a single flood would then stop every medium bank.

The disk has no such reserve, because a shard knows only its free space, of which any fraction shrinks with it. Nor do new limits of an account, refund counters and `max_in_flight_sagas_per_shard`.

## What remains

| Case | Why | Way around |
|---|---|---|
| A bank creates the id that another is about to use. | Its request equals that of a bank whose ids are interleaved with the other's, which 0.3.0 allows. No rule can refuse one and admit the other, and one id cannot name two accounts, because payers name their payees by id. | Id ranges, or random ids |
| Nine banks flood accounts in turn, each for a day. | Each then looks like a growing bank. Accounts are never deleted, and the sizing rule lets the first bank have half of the heap, so the shares of the later ones must shrink. The fixes turn seconds into hours per flood, and protect only light banks for longer. | Quotas, and the heap alerts |
| Several banks flood holds. | Each still halves the free heap at once, down to the reserve, so a bank that is not light is refused. No limit on their growth was tried. | Quotas, or releasing the holds |
| One bank floods the disk for a week. | History is kept for ever by default, and the flood then equals the largest bank's ordinary load, which fills any disk too. A longer window would only postpone it. | Retention or an archive, and the disk alerts |

## Tests

In `CapacityTest`, `admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFlooded` and `admitsTheTransfersOfAnotherParticipantAfterAFloodOfADay` were expected failures before the fix.
`admitsATransferOfALightParticipantAfterManyFloodsOfHolds` and `admitsAnAccountOfALightParticipantAfterManyFloodsOfADay` failed without the reserve.
The two tests that end in `ThatFollowTheSizingRule` cover the side effects.

Four tests are expected to fail: `createsTheNextAccountOfAParticipantAfterAnotherHasRequestedItsId`, `admitsTheAccountsOfASmallParticipantAfterNineOthersHaveFloodedForADayEach`, `admitsTheHoldsOfASmallParticipantAfterNineOthersHaveFlooded` and `admitsTheTransfersOfAnotherParticipantAfterAFloodOfAWeek`.
The small participant of the second and third needs 1% and 3% of the heap, which is more than its part of the reserve.
