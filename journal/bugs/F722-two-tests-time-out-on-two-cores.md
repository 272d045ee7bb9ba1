# F722: Two tests can time out on two cores

Open. It has no test of its own, and its cause is not proven.

| Test | Failure | Other runs on two cores |
|---|---|---|
| `TutorialTest`, the ISO 20022 tutorial | The script exceeded its 240 s. The other tutorial took 152 s. | Alone, both passed in 200 s together. |
| `VerifyCommandTest` | A wiped node took 70 s to listen and 82 s to recover, and was not ready and caught up within `verify`'s 90 s. All promises held. Owners had been changing since before the fault. | It passed beside the shared cluster in 314 s, and alone on `1081c015` in 134 s. |

Both ran beside the idle cluster that earlier classes share, whose six processes had averaged about 10% of a core each. At the same time, the load average of the virtual machine's other cores rose to 250.
`TutorialTest` also timed out on twelve cores that it shared with others, at a load average of 180.

A fix to try: stop the shared cluster's processes before these classes. `SharedCluster.getReadyCluster` starts them again.
