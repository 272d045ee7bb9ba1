# T2: Weakened and deleted tests of admission and re-replication

Found by a model that reviewed the history of the tests.

| Test | Weakening | Now |
|---|---|---|
| `RereplicationScenarioTest` | Lost its reboot after 50 ms | Restored, and it passes. So did 25 and 75 ms in one run. |
| `AdmissionControllerTest`, a flood's first 6 s | Unchecked | The cluster serves over 80% of its capacity in the first 2 s. From then on the bounds of the later 30 s apply. The delay in the first 2 s, up to 508 ms, has no bound, and had none. |
| The same, goodput beside a flood | 70% instead of 90% | The original test fails with 74%. It is back as the expected failure [F112](F112-flood-leaves-capacity-idle.md). |

## The four classes that 5fed22fc deleted

| Deleted test | Its successor, in `AdmissionControllerTest` unless named |
|---|---|
| `AdmissionTest`, both tests | Unchanged in `ParticipantQueueTest` |
| `RefusalControllerTest`, both tests | `refusesTwiceTheCapacityWithinASecondKeepsTheGoodputAndRecovers`. It allows a delay of 150 ms and a recovery of 4 s, where the model of a single queue allowed 125 ms and 3 s. |
| `RequestDispatcherTest`: decisions pass, and another worker's delay is ignored | `ParticipantQueueTest.admitsInteractiveWorkAheadOfFilesAndDecisionsAheadOfBoth`, `limitsNoOtherShardForAHotOne` |
| `FairAdmissionTest`: a runaway beside a small and a medium bank, and 120 s of a flood of decisions | Only 36 s with equal banks. **Restored** as `refusesOnlyTheFloodingBankForLongerThanTheRateAverage`. |
| The usual decisions of a flooding bank; equal shares of unequal banks; a burst of the only bank | None. **Restored** under similar names, and they pass. The burst is now a stream, because only streams wait. |
| A steady large bank during a takeover | None. **Restored, and it failed**: [F113](F113-takeover-limits-large-bank.md). |
| A utilization of 0.5 during a long flood | None, because that target no longer exists |

## Level 3

When level 4 changed two rules, `FencedWriteTest` and `ParticipantControlTest` moved to the new results, although a cluster runs level 3 until its upgrade is finalized.
`appliesOnlyRestrictionsWhenTheParticipantsDiskShareIsFull` and `failsAGroupWhoseCreditASuspendedBankApproves` now run at both levels, and assert at level 3 what they did in 0.3.0.
