# Batches behind reverse proxies

## Problem

A batch sent its `200` as soon as it had read the request's head. With default settings, each proxy then lost data:

| Proxy | Request | Result |
|---|---|---|
| HAProxy 2.6 | curl with `Expect: 100-continue`, 5,000 lines | Status 200 and no results |
| Caddy 2.6 | A chunked body at 2 MB/s, 5,000 lines | Status 200 and 3,709 results |
| nginx 1.22, with a larger `client_max_body_size` | 13.7 MB, 60,000 lines | 17,506 results, then a stall |
| nginx 1.22 | An event stream | No line arrived within 40 s |

Only the first was reported. The first guess, to delay the `200` until the body starts, would have fixed only that one. The other two
proxies do not support a response that overlaps its request. Go's HTTP/1.1 server discards up to 256 KiB of unread body when the
response starts, so with Caddy the two ends of a gap could even join into a valid line; that was not observed.

## Options

| Option | Verdict |
|---|---|
| Document a full-duplex setting for each proxy | nginx has none for HTTP/1.1, and the default would stay wrong |
| Hold the response until the input has been idle for some time | A slow upload looks like an interactive client, so the loss would only become rarer |
| Execute at once, and hold only the results | 1 MB of lines can have 2.6 GB of results |
| **Buffer the body, then execute** | Chosen for a known length and for any forwarded request. A truncated or refused upload has no effect |

nginx adds no header by default, but always sends a length. Caddy adds `X-Forwarded-For`. HAProxy adds nothing and supports full
duplex, so streams through it still work. A forwarded stream opts out with `Incremental: ?1`. A direct batch whose known length
exceeds the buffer runs while it arrives, as before; behind nginx that needs a raised body limit and `proxy_set_header Via`, which
turns it into a 413.

All four cases now return every result. `X-Accel-Buffering: no` fixes the event stream.

## An empty response from Caddy 2.6

`ReverseProxyTest` once got status 200 and no results through Caddy, on a busy host. A mock backend reproduces that without a node: it reads the whole body, sends
its head, and sends its content 30 ms later. With Caddy limited to one core, 354 of 12,000 responses were empty. Caddy logged "use of closed network connection"
and "aborting with incomplete response", but ended the response normally.

The likely cause is that Go's client reads the end of a request body once more after sending it, which fails if the response has started by then. A forwarded batch now sends its head with its first result or
keep-alive line. With Caddy on one busy core and a node behind it, 19 of 5,505 responses were empty before, and 0 of 12,161 afterwards. A result that is ready at once can still win the race.
