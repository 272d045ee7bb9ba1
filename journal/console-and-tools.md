# Console, launcher and Java client

All figures come from 2 cores of a host that ran other work, so CPU times mean more than rates.

## Cluster latency in the console

Throughput and in-flight counts are replicated, so any site knows them. Latency is known only to the gateway that served a request.
Letting the page poll every node needs CORS, a wider Content Security Policy, and a route from the browser to every site. Periodic
gossip adds idle traffic that grows with the square of the node count. Instead a node requests its peers' histograms, on a lane of
their own, only when a console polls it. The price is that peers' latencies are one poll late.

## Figures that a node cannot know

A cut-off node's counters stop, which the page showed as 0 transfers/s, and their catch-up as 8,000/s. The page now discards rates from 3 s
before a detected outage to 3 s after it; the margin is a choice, not a measurement. Interpolating in the bucket from 1 to 3 s gave a p99 of 2.5 s
when the slowest transfer took 1.4 s. More buckets would only shrink that error, and a maximum per poll needs state per page, so the page shows the
bucket's range. Each node keeps its own incidents, in a file: a replicated list could not record the loss of a quorum while it lasts.

## Start of a client command

Wall time of `status` against a mock node:

| Variant | Seconds |
|---|---|
| Default JVM options | 1.28, 1.14, 1.22 |
| C1 only, serial collector, class data archive, and only the invoked command registered with picocli | 0.58, 0.58, 0.62 |

In an earlier single comparison the archive by itself gave 1.08 and 1.41 s against 1.48 s. Its class loading log showed picocli's
classes still coming from the jar, and about 0.4 s passing before the first client class, which led to the selective registration.
Another 0.2 s goes to the JDK's HTTP client, which initializes TLS even for `http` URLs; that remains.

## Java client

Against a real five-node cluster sharing 6 busy cores with it, the first version reached 32,000 transfers/s at 25 us of client CPU
each. Three quarters of its profile samples were in JSON handling, which built a tree for each request and result and then converted
it. The client now binds both directly. Against a mock node, alternately, in the last two of five rounds of 100,000 transfers:

| Version | CPU per transfer in round 4, us | In round 5, us | Transfers/s in round 5 |
|---|---|---|---|
| Trees | 24.6, 89.5, 107.1 | 16.5, 41.8, 46.2 | 53,000, 21,000, 40,000 |
| Direct binding | 12.2, 17.7, 22.4 | 11.5, 13.9, 14.0 | 58,000, 66,000, 132,000 |

The spread is large, and the JIT compiler's time is included. The client now relies on `index` and `status` preceding `body`.
