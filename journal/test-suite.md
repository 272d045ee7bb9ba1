# Tests that failed only on a slow host

| Test | Host | Cause | Change |
|---|---|---|---|
| `PaymentRulesTest` | 32 cores at a load of 120 | The Java client closed a body before its end, which closed a pooled connection that another request had taken. | It reads each body to its end. `NodeConnectionTest` failed first. |
| `UpgradeTest` | 2 cores | A node learned of its own finalization only periodically, so a repetition after a node failure got 409. | It records the level at once. |
| `ClusterCommandTest` | 2 cores | Inferred from the logs: a node reported its blocked recovery 7 s before its API listened, and the test called the API in between. | The test waits for the API. |

`ForcedRecoveryTest` had the same race; [T5](bugs/T5-unstable-tests.md) covers it and the other unstable tests.

The complete run on 2 cores was stopped after 28 minutes. The remaining classes, without the browser and proxy tests, then passed in four
separate runs. The shared idle cluster alone takes about 0.7 cores.
