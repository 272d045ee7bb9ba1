# K9: A group's held leg credits a suspended bank

Found by the developers, who had documented it as a limit of suspensions.

**Symptom.** A leg was `held` when its payee's bank was suspended. The group committed after the suspension's 200, and credited the bank.
A `held` leg likewise debited a suspended payer.

**Cause.** A leg checks both banks before its vote, and cannot refuse afterwards without breaking the group's atomicity.

**Fix.** From level 4, `SuspensionBarrier` asks the coordinator to abort each group that has yet to move the bank's money on this shard, also
if the branch opens later. The coordinator may have committed, so the shard confirms the suspension only once those branches are closed.

**Cost.** The suspension, and settings changes behind it, wait for those groups to end, which takes a few commits. Such a group now fails at once instead
of at its next verdict; the group has the suspension as its reason, and its legs have `group_failed`.

The simulator's `GroupChecker` required the failed leg itself to have that reason. Once level 4 can have been active, it accepts a suspension as it accepts a freeze, and
also requires that the participant of that leg was suspended during the leg's life.

**Tests.** `TransferGroupTest.abortsAnUndecidedGroupWithAHeldLegOfASuspendedParticipant` and `creditsNothingAfterASuspensionIsAcknowledged`.
