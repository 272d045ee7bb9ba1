# F894: Three faults raised no alert, or only a minor one

Found by a model acting as an independent tester.

| Fault | Cause | Rule |
|---|---|---|
| A bank that pulls is offline. | The rules counted failed posts. A push bank that is offline gets no new requests either. | `SagaledgerParticipantOffline`, critical after 2 minutes |
| The cluster has no backup. | Without an archive, the backup's age is 0. | `SagaledgerBackupMissing`, a warning after 10 minutes |
| Two sites are dead. | One rule covered any number of nodes. | `SagaledgerQuorumAtRisk`, critical after 1 minute |

- `approval_available` is also 0 during a planned sign-off, which must page nobody. The first rule therefore uses the new gauge `approval_offline`, at one more series per bank. Nodes of 0.5.0 lack it.
- Counting dead sites would miss two dead nodes that hold replicas of one shard, while their sites' other nodes run. The last rule counts each shard's serving replicas on nodes with a quorum.

On five real nodes, the gauge was 1 only for the bank without a stream and the one that refused connections. The age was 0 without an archive, and 4 to 10 s with one on an idle cluster.
After two sites were killed, three replicas of each shard served. The rules themselves were run only in `promtool`.

**Test.** `AlertRulesTest`, with four cases at the end of `alert-tests.yml`.
