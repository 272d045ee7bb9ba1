# Failover of clients, proxies and approval posts

## Problem

A paused site, a cut-off site and a firewall that forgets a flow reset no connection. Slowest outcomes of 0.2.0, in seconds, on five local nodes
with TLS and `wan`, one run each. A fault lasted 13.5 s, and `tc` filters in a network namespace dropped the packets of open connections.

| Fault of the first site | Client, 250 transfers/s | Idle client | Event reader | `transfer create` | HAProxy |
|---|---|---|---|---|---|
| Killed | 1.0 | 1.0 | None existed | 1.9 | 6.6 |
| Paused | 2.4 | 2.1 | | 3.2 | The whole fault |
| Cut off | 7.0, and one unfinished | No result | | An error after 11.3 | 6.6 |
| Silent connections | 2.4 | 2.0 | | 1.1 | Over 20 |

`docs/java-client.md` has the new times. `cluster status` fell only from 7.5 to 4.6 s with a paused site, because it asks every node with a timeout of 3 s.

## The Java client

| Option | Verdict |
|---|---|
| Probe `/readyz` more often | Kept for cut-off sites, but over HTTP/1.1 a probe does not use the silent connection |
| HTTP/2 pings | The JDK's client exposes none, and a proxy would answer them |
| Blank lines in every stream | They would break programs that parse each line, so a header requests them |
| Abort a request after 700 ms of silence | A slow start would turn a definite refusal into an unknown outcome |
| **Send a second attempt, and keep the first open** | Chosen. A final refusal waits for the first attempt's end |

Idle time is counted in timer ticks, so that a collector pause of the client is no silence. The JDK's pool cannot be emptied, so the `HttpClient` is replaced.

## HAProxy

Fast checks with `shutdown-sessions` gave 1.0 to 1.5 s for the faults of a site. The guess that `tcp-ut` and TCP keep-alives would handle silent connections
was wrong: the slowest request took 6.3 s. So was the guess that dead connections in its pool were the cause: `http-server-close` gave 5.4 and 5.8 s, and was removed again.
The cause was that HAProxy [never set the timeout](site-faults.md#clients).

A request that the node has acknowledged still takes over 2 s on a silent connection, because TCP keep-alives count whole seconds. Two remedies were rejected:

- **HTTP/2 to the nodes**, so that any later request trips `tcp-ut` for the whole connection. At 30 requests/s on one busy host, the slowest took 1.6, 1.9 and 3.5 s,
  against 2.2, 2.2 and 2.3 s with HTTP/1.1 during the same three faults.
- **`retry-on response-timeout`** with a short timeout was not run. The proxy would return a retry's 429 or 503, which promises that the request had no effect, although
  its first attempt may have had one.

In the same run the Java client took at most 1.2 s and an event reader 1.4 s, for silent connections, a paused site and a cut-off site. The cluster had no other load.

## Commands

Most of a command's time is the start of its JVM. picocli's classes are too old for the class data archive, and take 0.4 s. JSON and TLS are now initialized on
other cores meanwhile, and picocli no longer probes for Groovy and JDBC. Medians of five alternating runs against a TLS cluster without delays, on a busy host:
`transfer create` fell from 1.54 to 1.46 s, and `cluster status` from 1.44 to 1.17 s. The two changes were not measured separately. An ahead-of-time cache instead of the
archive gained about 0.1 s but took 9 s to write, and was rejected.

## Approval posts

An endpoint sends no keep-alive lines. A timeout of half the time to the deadline would fail endpoints that answer in 5 to 10 s, which 0.2.0 allows. So a post stays open,
and after 1 s its lines are posted once more. An endpoint that is always slower than that gets each line twice. The owner's queue repeats them, not the
HTTP layer, because each post needs a current lease.

Responses were aggregated in direct memory, up to 2 MiB for each of 128 connections per participant. They are now parsed while they arrive, and a post reserves its request, its verdicts and its
longest line in the node's budget. Charging the participant's own share was rejected: requests that wait for the verdicts can fill it.
