# F721: A drain during a handover gets a final error

Found by one failure of `ClusterCommandTest.drainPersistsAcrossARestart`.

**Symptom.** `cluster drain` failed with `invalid_state`, and said that no replica of a healthy shard serves. A move and a change of an address have the same check.

**Cause.** `ShardHealth` counts only replicas that know an owner. During a handover none does, until it has applied the new owner's first entry. The commands do not repeat `invalid_state`.

**Fix.** If enough replicas serve and only lack an owner, the error is `no_quorum`, which the commands repeat. Repeating the query inside the node would have needed a timer in the placement agent.

**Test.** `PlannedWorkScenarioTest.refusesADrainDuringAHandoverOnlyWithARetryableError` requests a drain every 5 ms during the handovers of another. It got `invalid_state` before the fix.
