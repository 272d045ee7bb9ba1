# T11, T13, T14: Gaps of the suite

| Id | Gap | State |
|---|---|---|
| T11 | No test ran the features after a generation with large ids and many shards, which hid F801 and F802. The simulator had neither ISO 20022 nor a restore. | `AgedClusterTest` runs the features in such a cluster, and simulator scenarios send ISO 20022 messages. The simulator still has no restore. |
| T13 | The bounds of `OverloadModelTest` were loosened, and the tests of a slow site, a slow owner and full links have no successor. Three checks of `verify` and `bench` were relaxed. | Open. |
| T14 | The suite never upgraded from released binaries, and three tests skip themselves on timing. | `bin/test` upgrades from 0.5.0 node by node under load, with a rollback. Older releases need `bin/test-upgrade`. The three skips remain. |
