# Pacing timers

## The problem

An owner fired up to 1,024 due timers per shard and tick of 20 ms. That command has a few bytes, so no window or limit on bytes counted it. When 1.5 million holds had one deadline, the shards logged
their expiry faster than the workers could apply it, and every other entry waited behind it. Release 0.4.0 refused up to 46,000 transfers then. With the faster data path none was refused, but they waited for over 2 s.

## Options

| Option | Result |
|---|---|
| One command in flight per shard | Not built. At 1,024 timers per commit, 60 shards would still fire 770,000 per second. |
| A fixed lower rate | Not built. One shard with most of the holds would miss the 30 s of P4. |
| **A count that follows the delay of the shard's own entries** | Chosen, as `TimerPacer` |

The count starts at about 100,000 timers per second for the whole cluster. While a backlog exists, it grows by 15% every 100 ms if the delay is below 20 ms, and otherwise shrinks by 40%.
Once the oldest timer is 10 s late, the minimum rises, and reaches 4,096 per tick at 20 s. So load that delays every entry cannot hold the timers back beyond P4.

## Results

Five nodes shared 12 cores with the generator. 1.54 million holds of 1,000,000 accounts had one deadline, and 20,000 transfers/s ran in the 14 s around it. The two builds differ only in this change, and ran alternately.

| Three runs each | Unpaced | Paced |
|---|---|---|
| p99 of the transfers, in ms | 2,207; 2,125; 2,127 | 509; 380; 527 |
| Slowest transfer, in ms | 2,445; 2,358; 2,442 | 740; 503; 747 |
| Refused transfers | 0 | 0 |
| Last hold released after about | 2 s | 6 to 7 s |

The first pair of runs shared its cores, at load averages of 70 to 110 on 32 cores. The unpaced build had a p99 of 4.9 s there and no refusal. The paced one met the higher load, refused half of the transfers, and
released the last hold after 18 s. Its nodes got only 2.1 cores against 3.3, so that pair is no comparison.
