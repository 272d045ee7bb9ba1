# F531: The JDK's client misreads a large response after an upgrade to HTTP/2

`Http2FlowControlTest` once failed with a frame of 6,583,086 bytes, whose header was text of the response. The JDK's client had sent its first request in cleartext, with `Upgrade: h2c`.

A loop repeated that at the same byte in 1 of 4,510 connections. A plain socket that parsed the frames saw none wrong in 12,697. So the client probably loses its position when much data arrives while it switches the protocol, which was not confirmed in its code.

The gateway now starts that request once the client's preface has arrived. The loop then had no failure in 4,504 connections, which is too few to prove the fix. `Http2UpgradeTest` checks the order.
