# The 30 s limit in `bench`

## Problem

`bench` passed runs with sagas of 38 s, with blocked shards and with holds that never expired. It checked only each saga's final state,
and counted a request without an answer as a miss.

## Options

| Option | Result |
|---|---|
| Report a request that takes over 30 s | It may have waited for admission, or never have started a saga. The client also gives up at 30 s. |
| Poll `oldest_active_saga_seconds` | It trusts the server, and showed nothing while log time stood still. |
| **Read the step times in the final lookups** | Chosen. It is exact, and the measured load is unchanged. |

Step times cannot show a log time that stands still, and no hold of `peak` is left to expire. Short holds during the load would have
changed the workloads, so a probe after the audit opens 512 and times them with the generator's clock. It takes about 1 s. It does not
see a stall that has ended by then.

The limit restarts when a majority returns. `has_quorum` and shard owners are false for a blocked shard too, and would excuse the very
fault to be found, so the majority is judged from the connections in `/v1/status`.

## Checks on real clusters

| Run | Earlier `bench` | Now |
|---|---|---|
| f2ea448, 5 x 2, 200/s from each generator at once; s5 down for 42 s while s1n1 and s2n1 lose their witnesses | 0 violations | 865, the first of 46.6 s |
| Three sites paused for 40 s | Not run | 0 violations, `majority_outage_ms` 36,996 |

The outage is shorter than the pause because a connection counts as reachable until it has been silent for 3 s.

## The noisy neighbor

The flooding participant is an ordinary worker with its own metrics, so its transfers and holds get every check. The others send
`transfers`: in `peak`, the flooding bank would decide their holds, and its refusals would count as theirs. It does not share the
clients' view of node health, or its own timeouts would steer them away from healthy nodes.

First runs, one each: 5 x 1, 10 shards, `wan`, 5,000 transfers/s from the others, 6 s of flood at the default rate, before quotas and
fair admission existed. The host was shared with other builds (load average 22 to 37), so these only show that the floods have an effect.

| Flood | The others' p99, ms | Their misses |
|---|---|---|
| `writes` | 2,158 | 0 |
| `holds` | 369; 719 in a second run on a later build | 0 |
| `accounts` | 375 | 0 |
| `entries`, before the gateway's memory budget | The cluster stopped answering 4 s after the flood | Not finished |
| `entries`, with it | 1,027 | 0 |
