# When TCP or UDP fails silently

## Problem

In `e83cf72`, three partial network faults stopped all payments: a firewall that forgot its TCP flows but passed UDP, a path that dropped
packets above 1,400 B without ICMP, and one that dropped only datagrams above 1,200 B. In each, small datagrams were acknowledged, so the
session looked alive, while its data waited for a carrier that delivered nothing.

## Options

| Option | Verdict |
|---|---|
| End the session when its stream stalls | Not built. It loses the queued frames, and gives no service while new connections fail too. |
| Always use small segments | Not built. It costs every healthy link, and no one size is both cheap and safe. |
| Rely on the kernel's `tcp_mtu_probing` | Not built. It is a host setting that is off by default. |
| Search for the datagram size, as QUIC does | Not built. A stream with small segments already covers such paths. |
| Judge each carrier by its own full-size packets, and let a session outlive its connection (chosen) | See below. |

The handshake is padded to 4 KiB, so an accepted connection has carried full segments with or without TLS. A padded datagram follows every
375 ms. Both timeouts run on the send time of the newest acknowledged packet, so that a pause is no failure.

## Results

`CarrierFailureTest` has 408 seeded cases over carrier, direction, size limit, loss and duration. `e83cf72` failed 86, with long faults of 120 s
instead of today's 45 s. Up to 30 of those were an error of the test, which expected a reported failure where the limit dropped no datagram.

The first version of the change had two faults, both found by simulation:

- With UDP blocked and 5% loss, frames were 3.75 s late. The window took TCP's retransmission delay for a queue and fell from 524 to 20 kB.
  Delays within 1 s of a loss on the stream no longer count while there is no datagram path.
- On a full link with a 20 ms queue, 538 of 600 heartbeats arrived, where the test requires 541. Charging the probes to the pacer did not help. A
  busy link now pads its next data packet instead of sending another.

A direct connection that must carry a lossy link's data changes to BBR, which carried the full load at 0.1 to 5% loss in
[peer-transport.md](peer-transport.md), where CUBIC carried 4 to 50%. [site-faults.md](site-faults.md) has its results on separate machines.

One run of `transfers` at 8,000/s on 5 x 1 nodes with TLS blocked one site's UDP at 0.1% loss, and then limited all links to 1,400 B for 45 s. It had no
miss and no owner change. The worst seconds had a p99 of 900 and 1,593 ms at the two faults' starts, and the p99 was below 440 ms two seconds later.
The link proxy only delays a lost TCP segment, so this run does not show how the kernel's congestion control reacts to loss.
