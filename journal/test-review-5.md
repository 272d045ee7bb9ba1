# Review of the tests that changed with local backpressure and recalls

A model that wrote none of the changes read those to existing tests and checkers from `6751f730` to `331a92cb`. All verdicts are model-labelled.

## Weaker, and restored

| Test or check | Weakening | Now |
|---|---|---|
| `OverloadModelTest` | The bounds that [the design](local-backpressure.md#what-it-costs) lists, a steady load of 60,000/s instead of 10,000/s, and warm-ups | `OverloadBoundsTest` has the former bounds. Two hold, and eight tests are expected to fail ([F660](bugs/F660-overload-bounds-of-0.4.0.md)). |
| The same, long floods | 20 s instead of 120 s, which is less than the 30 s between two halvings of the windows | 120 s, and they pass. |
| The same, banks beside a flood | Only refusals counted, and the measured delay excludes the queue. | Their wait is at most 20 ms. Formerly none waited, which is part of F660. |
| `ParticipantQueueTest`, control requests | Deleted without a successor | `WriteForwarderTest.forwardsAControlWriteWhileTheQueueRefusesOtherWrites` |
| `AccountRuleChecker` | A recall could be `approving` after any freeze, and a bank's accept could ignore the operator's freeze. | Only a recall that was still held, and only the operator's accept, are exempt. |
| `ResponseChecker` | A recall's steps could be any subset of its final ones. | They are a prefix, except for `reserve_cap`. |
| `ApprovalChecker`, `LedgerChecker` | A recall's notice could go to a third bank, and a refund's original could be missing. | Both are violations. |

With the stricter checkers, 120 simulator seeds passed: 40 each from 1001, 2001 and 3001. When a bank's accept was changed to ignore the operator's freeze, 1 of 80 seeds failed.

## Not restored

- The controller's tests of one slow site, one slow owner and full links need quorums and links, which the model lacks. `ApplyLagExchangeTest` and `BandwidthScenarioTest` cover parts. No test shows that one slow owner causes no refusal at 80% of the capacity.
- [K21](bugs/K21-flood-refuses-large-banks.md)'s test that a steady bank ranks below a limited flood has no successor. `ShardRefusalTest` sets the outstanding operations itself.
- `AccessChecker` accepts `invalid_state` for any permitted accept of a recall, and `ResponseChecker` also `insufficient_funds`. Neither looks for the cause.
- After the reviewed range, `verify`'s `FencingCheck` began to accept `AB08` without a verdict within 30 s of any fault, if the bank got no new request before it ([F570](bugs/F570-verify-reports-offline-declines.md)).
  It does not record the bank's streams, so it also accepts a cluster that stops delivering to a connected bank and then declares it offline.

## Changed for a sound reason

| Test | Verdict |
|---|---|
| `BatchTest`, [F252](bugs/F252-gateway-admits-freeze-as-new-write.md) | It now asserts only the work class. That suffices, because only the shard queues an update, and `FairQueueTest` shows the priority there. |
| `MemoryLimitTest`, other tests of `BatchTest` and `ParticipantQueueTest` | The gateway's share and the limit of 64 batches are gone. `WaitingBatchTest`, `FairQueueTest` and `FullQueuesTest` test what replaced them. |
| `FairQueueTest`, `WriteForwarderTest`, `WriteWindowTest`, `BurstScenarioTest`, `CheckpointerTest`, `KeyTest` | They follow new constants, such as a wait of 3 s instead of 2 s and 64 MiB of log, with bounds as tight. |
| `ShardRefusalTest`, `ApprovalPosterTest`, `ApprovalTest`, `DeliveryCheckerTest`, `bench`'s `DeliveryChecker` | As strict or stricter. `LineChecker` checks a verdict's time only if one generator receives for the bank. |
| `DegradedNetworkTest`, `StragglerTest`, `RoutingScenarioTest` | A saturated node now hands over after 10 s, and a straggler after about 5 s instead of 2 s. Both are design changes, and 0.4.0 promised neither time. |
| `ContinuousBackupTest` | 2,000 transfers of three records are as many records as 1,500 of four. No assertion changed. |
| `verify` | No existing check changed. |

## Removed known issues

The tests of K14, K20, K23, F112 and F492 keep their former loads and bounds; F112's runs in the new model, and F492's is stricter. K14 and K20 are shown only in the simulator. Their runs on
starved real processes were not repeated, so the [guarantees](../docs/guarantees.md) rightly keep both caveats.

## Two seeds

| Seed | Evidence | Verdict |
|---|---|---|
| 7000327 on `1a2cae8b` | With a print in `endApprovingSagas`, the saga was `crediting` when the freeze was applied. The reopening has the account's next version, and the credit approval follows it. | A false alarm of `AccountRuleChecker` |
| 1176 on `224e44c6` | `ForcedRecoveryPhase` corrects the two clocks that are 78 h ahead, and in the same instant moves another by up to an hour. Log time is 53 minutes ahead 50 ms later. `ClusterClock` keeps a site's sample for 10 s, and that lead needs two higher samples. | The simulator shows a node three wrong clocks, which no design tolerates. The guarantees now state the 10 s. |

After wrong clocks at two sites, `ForcedRecoveryPhase` now moves a clock of one of those sites. With only that change, seed 1176 passes on `224e44c6`.

The checker is unchanged. No response of seed 7000327 showed the saga `crediting` before the freeze, and without that evidence the history equals that of a saga which survived the freeze. A [later trace](bugs/T15-two-failed-seeds.md) found such a response during the freeze.

## From `331a92cb` to `7c4bec05`

Another model, which wrote none of these changes, read them. Nothing had to be restored.

| Test or check | Verdict |
|---|---|
| `verify`'s `FencingCheck` | Weaker, as [above](#not-restored). Its former rule contradicted the documented `AB08`. |
| `AliasApiTest` | The operator's command no longer pays from a participant's alias, which is now refused. A new case has the command, and the refusal. |
| `EventStreamTest`, `IsoProcessTest`, `ForcedRecoveryTest`, `OverloadModelTest` | Stricter: each shard renews its position, an expected failure passes, a message has more text, and floods are longer. |
| `OperatorRoleTest` | An alias lookup is a `POST` that a viewer may send, and has its own case. |
| `SagaledgerClientTest`, `NodeTest` | Their mocks ignore an empty batch and an earlier transfer's notice. No assertion changed. |
| `SampleGenerator` | It omits `txId`, which only `SubmitVerdict` has, and a golden value of its own covers that. |
| `bench`'s `InstantApprovals` | As strict: it counts the same three types of calls as before recalls. |

## From `7c4bec05` to `1081c015`

The same model read the changes of the others. Its own are in [T5](bugs/T5-unstable-tests.md), and are not part of this review.

| Test or check | Verdict |
|---|---|
| `IsoReturnProcessTest.paysEachReturnOnceWhileItsRepetitionsRaceARecall` | Weaker without a change of its text, and restored. Its rejection became a repetition, which left a recall open for the next round. Each round now has its own. |
| `BulkReadQueueTest` | It follows the new limit of 512 records, so a page of 100 no longer runs alone. That is a change of the design, and the order is checked as before. |
| `ReceivingBankTest` | The generator acknowledges within 50 ms, like the Java client, instead of at once. Figures of pulling banks from before `64d52185` have more acknowledgements. |
| `EndpointQueueTest` | Stricter: inherited requests share a post only with equal deadlines. |
| `IsoEndpointTest`, `IsoReturnProcessTest` | Two expected failures pass, with more assertions. The first now builds the replay guard itself, and `ReplayGuardTest` covers the engine's. |
| `bench`'s `FinalCheck` | It repeats the lookup of an unanswered request's saga that is still within its 30 s, and then checks it as before. |
| `bench`'s `WindowCloser` | Empty windows no longer use up its sample. |
| `SettlementObservers`, `TestCluster`, `ClusterModel`, the golden bytes | They follow new fields and parameters. No released bytes changed. The simulator does not draw the new export of a closed window, which `WindowFixture` checks. |
| `verify` | Stricter. It detects `AB08` for a bank that was present at three sites, which narrows the gap [above](#not-restored). Half of its payments by transaction id and of its accepts of recalls are now ISO 20022 messages, with further checks. |

## From `1081c015` to `693c1e13`

A model that had written none of them read these changes, and the earlier repairs of unstable tests. Three are slightly weaker, and the others as strict:

| Test | What it no longer covers |
|---|---|
| `PeerTransportTest` | It accepts one duplicate of a heartbeat, which that lane permits. |
| `TransactionIdApiTest` | A payment that races the consumer's connection |
| `ForcedRecoveryPhase` | The jump of a third site's clock, which the guarantees exclude. Its fallback can select an absent node. |
