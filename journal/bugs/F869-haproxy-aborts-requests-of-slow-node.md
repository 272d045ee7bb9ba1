# F869: The shipped HAProxy configuration aborts the requests of a slow node

Found by a model acting as an independent tester.

**Symptom.** When a throttled node failed `/readyz`, HAProxy closed the connections of payments that the node was still answering.

**Cause.** `on-marked-down shutdown-sessions` is meant for a paused site, but a 503 of the check marked the node as down too.

**Test.** `HaproxyConfigTest.keepsARunningRequestWhenItsNodeAnswersTheHealthChecksWith503`.
