# K7: Reverse proxies hid truncated responses

The [journal](../reverse-proxies.md) admitted both parts. A model acting as an independent tester then showed the first: behind a default nginx, the replay of 8,000 events from a node that was
killed ended normally after 256.

## nginx without TLS to the node: fixed

nginx speaks HTTP/1.0 to the node, where the end of the connection is the end of the body. The node now sets `SO_LINGER` to 0 while such a stream is unfinished, so the kernel
resets the connection when the process dies, and nginx passes the failure on. `HttpConventionsTest.resetsTheConnectionOfAnUnfinishedStreamWithoutChunks` shows it.

## nginx with TLS to the node: fixed

Another such tester showed that a replay still ends normally if the node uses TLS. The node sent `close_notify` before the reset. It no longer does, as `ConnectionTest.sendsNoCloseNotifyAfterAnUnfinishedStreamWithoutChunks`
shows, but the tester's case still failed: nginx takes a socket error for a clean shutdown if OpenSSL reports no error of its own. A node that has crashed can send nothing else.

An error line would cover only a graceful stop, and refusing the stream would break nginx's default configuration. But nginx decodes chunks whatever version it sent, and then needs the last one. So over TLS, an HTTP/1.0 request
with `Connection: close` gets chunks. Only HTTP/1.1 defines that value, and `curl --http1.0` does not send it. `ConnectionTest.sendsChunksOverTlsToAnHttp10RequestWithConnectionClose` shows it.

Cost: this departs from RFC 9112, and a client that sends both and cannot decode chunks must omit the header. An nginx that removes the header must also set `proxy_http_version 1.1`.

`NginxTruncationTest` kills a node during a batch behind a real nginx. The client sees the truncation with the default headers. Without the header it does not, so `reportsATruncatedBatchWithoutAConnectionHeader` is expected to fail.

## Caddy 2.6: given up

A Caddy without CPU time aborts its own read of a response that the node has sent completely, and then ends the client's response normally. Delaying the head until the first result
was tried, and took this from 19 of 5,505 responses to 0 of 12,161. No delay closes the race, because nothing tells the node that Caddy has finished its last read of the request, and the
node's bytes are the same in both cases. A client sees the missing indexes, and the Java client repeats those lines. The race is inside the proxy, so no deterministic test can show it. A mock proxy that ends a response early would fail whatever the node does.
A model acting as an independent reviewer checked this argument against the code.

It failed `ReverseProxyTest.returnsOneResultForEachLineOfABatch` once more on a busy host, with 512 of 5,000 results. That case is now aborted if Caddy logs during the request that it closed its own connection.
With a mock backend, a second reader found that message after all 344 of Caddy's truncations and after no intact response. It also hid 2.4% of the backend's own truncations, in which the race came first; the test has eight cases.
