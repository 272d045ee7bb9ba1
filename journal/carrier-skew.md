# A busy host looked like a lossy link

## Problem

`noisy-neighbor --flood writes` (60,000 + 300,000/s, 40 M accounts, one 32-core host) finished 356,000 transfers/s before the sessions of
`docs/network.md` existed. With them it finished 72,000 and 71,000/s, the other participants had a p50 of 6.5 s and 45% misses, and the
workers were busy a quarter of the time. A third run did not end within 170 s.

## Cause

A datagram counted as lost when a packet of either carrier, sent 20 ms later, was acknowledged. A stream packet counted as lost when a
datagram overtook it by 500 ms. The carriers have separate sockets, and in the link proxy separate threads, so a busy host produces both
without any loss. Each such link then sent its data as datagrams for 30 s, the proxy's one relay thread saturated, and that caused further
losses.

These runs had 8 M accounts and 2 to 6 cores of steal, and were stopped after 95 s without a report. Only their kernel counters are known.

| Variant | Datagrams received per second on the host, under load | Dropped by full socket buffers |
|---|---|---|
| Unchanged | 48,000 to 97,000 | 16,000 |
| A datagram is lost only behind a datagram, or after 500 ms | 5,000 to 42,000 | 0 |
| The same, and the congestion window never shrinks | 39,000 to 82,000 | 720,000 |

The congestion window was the first suspect, and the third row shows that it helps.

## Decision

- A datagram is lost when a later datagram is acknowledged, or a stream packet 500 ms later.
- A stream has stalled only if it delivers nothing for 500 ms.
- The proxy relays on up to six threads.

With all three, the flood caused no miss at 5,000 to 9,000 datagrams/s; heartbeats alone are 5,000. The last two changes were not measured
by themselves, and the run also had the [utilization limit](fair-admission.md).

## Open

Some links still change to datagrams: up to 19,000/s at twice the capacity, and 50,000/s in `hot-payee` with 7 cores of steal. The runs
with packet loss on separate machines were not repeated after this change.
