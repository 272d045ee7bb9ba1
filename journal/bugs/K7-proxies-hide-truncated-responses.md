# K7: Reverse proxies hid truncated responses

The [journal](../reverse-proxies.md) admitted both parts. A model acting as an independent tester then showed the first: behind a default nginx, the replay of 8,000 events from a node that was
killed ended normally after 256.

## nginx: fixed

nginx speaks HTTP/1.0 to the node, where the end of the connection is the end of the body. The node now sets `SO_LINGER` to 0 while such a stream is unfinished, so the kernel
resets the connection when the process dies, and nginx passes the failure on. `HttpConventionsTest.resetsTheConnectionOfAnUnfinishedStreamWithoutChunks` shows it.

Another such tester showed that with TLS the node's `close_notify` still marked the body as complete. The reset now bypasses TLS, as `ConnectionTest.sendsNoCloseNotifyAfterAnUnfinishedStreamWithoutChunks` shows.

## Caddy 2.6: given up

A Caddy without CPU time aborts its own read of a response that the node has sent completely, and then ends the client's response normally. Delaying the head until the first result
was tried, and took this from 19 of 5,505 responses to 0 of 12,161. No delay closes the race, because nothing tells the node that Caddy has finished its last read of the request, and the
node's bytes are the same in both cases. A client sees the missing indexes, and the Java client repeats those lines. The race is inside the proxy, so no deterministic test can show it.
