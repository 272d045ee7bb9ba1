# F531: The JDK's client misreads a large response after an upgrade to HTTP/2

`Http2FlowControlTest` once failed with a frame of 6,583,086 bytes, whose header was text of the response. The JDK's client had sent its first request in cleartext, with `Upgrade: h2c`.

One loop repeated that in 1 of 4,510 connections, and another in 175 of 17,244. A plain socket that parsed the frames saw none wrong in 23,463. So the client probably loses its position when much data arrives while it switches the protocol, which was not confirmed in its code.

The gateway now starts that request once the client's preface has arrived. The loops then had no failure in 4,504 and 4,076 connections, on a less busy host. `Http2UpgradeTest` checks the order.
