# K1: Violations that nobody read

Earlier runs on separate machines reported [69,792 and 125,110 violations](../busy-hosts.md) whose reports were deleted, and [38,799](../soak.md) and [737](../promise-check.md) of which `bench` kept 250 messages
each. A [rehearsal](../runbook-rehearsal.md) left 90 of 200 balances unexplained after a forced recovery.

## Done

`bench` kept the first 50 messages, so a flood of one kind hid any other. It now writes every message to `<output>.violations.log`, counts them by kind, and keeps 50 of each in its report.
`ViolationLogTest` shows that.

## The repeated runs

They ran on four cores of a shared host, with five nodes, 20 shards and TLS, and read back every key. The power loss is `--fault T:power-off:s1,s2,s3,s4,s5`, a restart without s2 after 2 or 3 s, and s2's restart later.

| `bench --workload` | Faults | Misses | Keys | Violations |
|---|---|---|---|---|
| `peak --rate 30000 --retry-storm 2` | The power loss | 5.6 M | 2,407,512 | 0 |
| `peak --rate 12000 --follow-events` | The power loss | 2.0 M | 1,323,752 | 0 |
| `peak --rate 9000 --retry-storm 1 --follow-events` | The power loss | 249,423 | 514,880 | 0 |
| `peak` at 3,000 or 4,000/s, ten runs | [Starved nodes](K20-one-fault-fails-requests-on-starved-hosts.md#on-real-processes), paused, cut-off or slow sites | Up to 60,828 | 2.6 M | 0 |
| `noisy-neighbor`, and `zombie` twice | [Their own](T6-unexplained-benchmark-results.md) | Up to 1,754 | 1.6 M | 0 |
| `peak --rate 5000` | All disks wiped during the final check | Not read | | 1: the check did not finish, with 503 |
| The same | The cluster replaced by a new one during the final check | Not read | | 1: the check did not finish, with 401 |

In the first three runs no node reported a majority for 48, 70 and 15 s, and the 30 s of a saga restart after such a time. They therefore say little about late sagas.

**The rehearsal.** 3,670 acknowledged transfers moved money among 200 accounts, and a forced recovery lost 5 s of writes on three of five shards. 116 balances then differed from the client's ledger. 755 keys
were lost, and `/v1/losses` listed 324 missing debits. Those explained every balance exactly. After a retry of the lost keys, all 200 matched the ledger, no loss remained and the deep audit passed.

## An overload of 600 shards

`bench --workload transfers --rate 150000 --check-fraction 0.01` on five nodes with 600 shards and ten cores makes 0.4.0 [collapse without a fault](../channels.md).

| Build | Runs | Time in which no node reported a majority | Violations |
|---|---|---|---|
| 0.4.0 | 1 | 39.6 s | 0 |
| 0.4.0 | 1 | 50.1 s | 10 |
| 0.4.0, on a busy host | 2 | Unknown | The final check did not finish within the 150 s of the run. |
| With the new channels (`0cc856e3`) | 3 | 0 | 0 |

Only the start of the first of those ten messages was kept: `lookup of request=CreateSaga[mode=WAIT_TERMINAL, ...`. That is not the message of a late saga, which starts with `P2` or `P4`. The final lookup of a key differed
from the client's record or had no steps, and **which of the two is unknown**.

The runs show one weakness of `bench`: an overload that silences `/v1/status` counts as a loss of the majority, which restarts the 30 s. Such a run fails for its outage, but lists no late saga. They do not explain the earlier counts.

## Overloads of 0.5.0

Each had five nodes, and every violation was read.

| `bench --workload` | Build, cores | Finished per second | No majority reported | Keys read | Violations |
|---|---|---|---|---|---|
| `transfers --rate 150000 --check-fraction 0.01`, 600 shards | `7c4bec05`, 10 | 25,226, with 129 owner changes | 0 | 2,726,983 | 0 |
| `peak --rate 150000 --retry-storm 2 --follow-events --tls`, 20 shards | `7c4bec05`, 8 | 11,429 | 0 | 3,862,504, which is all | 0 |
| `peak --rate 120000 --tls`, 20 shards, with the power loss | With [F780](F780-repeated-return-after-forced-recovery.md)'s fix, 8 | 5,371; 1.3 M requests timed out | 20.6 s | 4,278,752, which is all | 0 |

An overloaded `scheme` on separate machines, on `7c4bec05` and without a fault, had 422 violations of one kind: `lookup of request=CreateSaga[mode=WAIT_TERMINAL, ...]: expected a terminal state, got state=APPROVING`, and no late saga.
A request that its client has given up can leave its queue just before the final lookup, which then finds a saga that is seconds old. Since `d091342e`, `bench` repeats such a lookup until 30 s after the saga's first step.
The one message that was kept of the ten above starts alike, and a false alarm of this kind needs an overload, as the unread runs had. That makes it a candidate for them, but no proof.

## Open

| Earlier count | State |
|---|---|
| 90 of 200 balances | The repetition explains such a difference by the writes that a forced recovery discards. |
| 38,799 and 737 | Every kept message was a late saga after a total power loss; see [long cycles](../long-cycles.md) and K14 in [the list](README.md). The others cannot be read any more. |
| 69,792 and 125,110 | **No cause.** The disks were wiped during those final checks, but that gave one violation here. A new cluster that accepts the old token should give one per key; that was not run. |

No test can show them, because no broken promise is known.
[T1](T1-bench-misjudges-archived-sagas.md) covers the other weaknesses of `bench`.
