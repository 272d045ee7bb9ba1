# The test suite

## Running time

`bin/test` took 24 minutes on 32 cores. One Maven reactor tests a module only after the tests of its dependencies, so the slow modules ran one after
another, and all but `clients/cli` in one JVM.

| Change | Own gain |
|---|---|
| One build, and then one Maven run per module | The total is the longest job instead of the sum along the dependencies. |
| Error Prone as a job of its own, in `target/lint` | The tests start after 40 s instead of 247 s. Both were measured beside other builds. |
| Three JVMs for each of the simulator, the engine, the storage and consensus; two for the server and the gateway | Not measured alone |
| `HoldIndexTest` uses the production key hash | 127 s became 20 s; its 140,000 keys had four hashes. The other engine tests keep the colliding hash. |
| `SimulationTest` runs four seeds at a time | Not measured alone. It checks the same seeds in the same order. |

A job resolves the other modules through `jar:jar`, which leaves a current jar unchanged. `mvn install` would share a repository between checkouts, and the
`compile` phase would regenerate sources while other jobs read them. Surefire 3.5.4 orders classes by duration only with the statistics of an earlier run, so only the
jobs start longest first. `InProcessCluster` used to probe random ports inside the ranges of `dev up`; it now holds a range of its own.

The first version had eight JVMs in `clients/cli`, whose nodes alone took over 20 cores. It ran beside other builds and clusters, at a load of up to 180 on 32 cores, and its
last test job ended after 568 s. Three tests failed, so the number is six again, as before.

| Test | Failure | Cause |
|---|---|---|
| `TutorialTest` | Its script took over 4 minutes. | Not traced |
| `BackupRepairTest.uploadsABaseIfNoLogObjectOfAShardIsReadable` | No new base within 200 s | Not traced |
| `StaleUpdateTest.refusesUpdatesThatWereInSocketsOrTheAcceptQueueDuringAPause` | A batch line got 200 instead of 503. | Not traced. The test does not wait until its client has written that line before the pause ends. |

That run took 210 minutes of CPU time, so 32 cores need at least 6.6 minutes. One JVM of `clients/cli` with its nodes takes about five cores. Limiting the nodes to the first compiler tier
saved 22% of that (308 instead of 396 s, for three classes in one run each), and was rejected because the process tests would no longer run the optimized code.

The first script also reported a passing job as failed, because the shell forgets the status of a job that `jobs` has listed as ended. Each job now leaves a file when it passes.

The longest classes of that run were `DistributionIT` (439 s), `ForcedRecoveryScenarioTest` (325), `BackupRepairTest` (291), `BenchProcessTest` (272) and `PaymentRulesTest` (270).

## Tests that failed only on a slow host

| Test | Host | Cause | Change |
|---|---|---|---|
| `PaymentRulesTest` | 32 cores at a load of 120 | The Java client closed a body before its end, which closed a pooled connection that another request had taken. | It reads each body to its end. `NodeConnectionTest` failed first. |
| `UpgradeTest` | 2 cores | A node learned of its own finalization only periodically, so a repetition after a node failure got 409. | It records the level at once. |
| `ClusterCommandTest` | 2 cores | Inferred from the logs: a node reported its blocked recovery 7 s before its API listened, and the test called the API in between. | The test waits for the API. |

`ForcedRecoveryTest` had the same race; [T5](bugs/T5-unstable-tests.md) covers it and the other unstable tests.

The complete run on 2 cores was stopped after 28 minutes. The remaining classes, without the browser and proxy tests, then passed in four
separate runs. The shared idle cluster alone takes about 0.7 cores.
