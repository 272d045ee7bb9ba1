# F870: A transfer to a shard that has long been unavailable is admitted

Found by a model acting as an independent tester.

**Symptom.** 15 s after a shard had lost its quorum, a transfer to it got 504 after 56 s instead of 503, and its money stayed held.

**Cause.** `StallDetector` counts from a channel's first unconfirmed message, and an idle channel has none.

**Fix.** From level 6, each worker asks for a shard from which it has had no report for 1 s: first its replica in this site, then all five, and then the other replicas of a source of its own.
After 4 s without a report, the worker's owners refuse new transfers to that shard (`AvailabilityMonitor`).

**Wrong guesses.** The first version used the existing probe and its position, so that it could run at level 5. Existing tests showed two faults:

- The answers of a lagging local replica postponed the subscription to another site's positions, so a payment took over 1 s (`DisclosureScenarioTest`).
- An owner that alone was cut off from the shard refused transfers that its followers would have relayed (`ForcedRecoveryScenarioTest`).

**Options,** argued and not built. Probing only when a transfer arrives would delay the first transfer of every idle channel. A report from the replicas that lack a quorum would miss a shard whose five nodes are all down.

**Cost.** One query and one report per second, worker and idle shard, inside the site. A busy channel needs none. Refusals can outlast an outage by 250 ms and a round trip.

**Test.** `UnavailableShardScenarioTest`.
