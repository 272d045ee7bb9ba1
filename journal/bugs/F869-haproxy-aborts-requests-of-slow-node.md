# F869: The shipped HAProxy configuration aborts the requests of a slow node

Found by a model acting as an independent tester.

**Symptom.** When a throttled node failed `/readyz`, HAProxy closed the connections of payments that the node was still answering.

**Cause.** `on-marked-down shutdown-sessions` is meant for a paused site, but a 503 of the check marked the node as down too.

**Fix.** `http-check expect error-status L7OKC` puts a node that answers with 503 into HAProxy's draining state. One whose checks time out is still marked as down.

**Options,** argued and not built. Without `shutdown-sessions`, a read at a paused site would wait for 60 s. A second check would need a third list of addresses.

**Cost.** One 503 now redirects new requests, where it took two. A node that is so slow that two checks of 350 ms time out still loses its sessions, because it looks paused.

**Test.** `HaproxyConfigTest.keepsARunningRequestWhenItsNodeAnswersTheHealthChecksWith503`.
