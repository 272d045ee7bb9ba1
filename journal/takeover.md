# The takeover storm and the return of a site

## First runs

Single runs at 72,000/s, with about 309,000 sagas on the lost site.

| Build | Accounts | Other work | Finished, s | Misses | At the site's return |
|---|---|---|---|---|---|
| First full run | 40 M | Yes | 6.25 | 51,894 | Requests queued behind the replay |
| Small catch-up window, endpoint timers grouped by millisecond, no speculative compilation | 1 M | No | 3.36 | 0 | Ready 9 s too early; p99 up to 1.8 s |
| Ready only after the replay; speculative compilation on again | 40 M | Yes | 5.41 | 3,859 | p99 about 780 ms |
| Prefetch for decisions, 4 s burst tolerance, no speculative compilation | 40 M | Yes | 4.53 | 495 | The pause itself counted as overload |
| A pause starts a new burst; speculative compilation on again | 40 M | No | 4.88 | 0 | p99 up to 733 ms |

"No speculative compilation" is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. Both runs with it were faster, but neither
isolates it, and its cost at the highest rate is unknown, so it is off.

Resumption, one run each with 40 M accounts on a quiet host:

| `MAX_RESUMED_CALLS_PER_POST` | Finished, s | Slowest plain transfer, s | Slowest acknowledgement, s | Misses |
|---|---|---|---|---|
| 256, the default: 1 s per shard | 4.88 | 2.33 | 2.41 | 0 |
| 4,096, nearly unpaced: 70 ms per shard | 3.48 | 2.57 | 3.13 | 0 |

The unpaced run met the 4 s target, but a new transfer waited more than 3 s for its acknowledgement. One pair cannot separate the
difference from noise, so the default stays until values between the two have been compared in alternating runs.
