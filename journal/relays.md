# Relays between owners and banks

## Problem

Each worker posted to each endpoint by itself, and visited every endpoint's queue in each cycle. With 1,024 banks a post had one line, on one thread per node, and half of the payments expired at 30,000/s.
After 1 s every line was posted again on a new connection, so an endpoint that takes 1.2 s doubled the work.

## Design

[Architecture](../docs/internals/architecture.md#relays) describes it. The alternatives in this table were argued, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do retries live? | At the owner. A relay stores nothing and needs no flow control beyond dropping. | At the relay, which would make the search for a refused line once per site instead of once per worker. But it would hold 65,536 notices per shard and endpoint, and need lease renewals for P7. |
| How does an owner tell a slow bank from a lost frame? | The relay lists each open frame with its count of open batches, five times per second. One timeout covers a lost frame, a lost result and a lost relay. | A timer per batch repeats the lines of every open post. Without the count, a lost result would wait for the silent bank that shares its frame. |
| How old is a line? | The owner stamps the frame with a lower bound of the relay's monotonic clock, from the best of 8 heartbeats. | The time of arrival misses the seconds in the socket of a paused relay. The cluster's time can jump. |
| How long does a post wait? | 10 ms plus 2 ms per open post. Beyond 1,000 posts per second and core, endpoints take turns, for at most 400 ms. | A fixed delay: 2,048 endpoints with 17 lines/s each per site would merge 2 lines in 50 ms. |
| Who notices that a bank is back? | One probe per site and second, which only connects. | Failing lines, which reach each site too seldom to keep "every site for 5 s" true. |
| Where does a verdict's time come from? | The payee's notice carries it, from the steps' stamps. | The relay's own clock: pulled and pending requests are answered through the API. |

## What merging could have broken

- A response line names no epoch. If a deposed owner's request and its successor's shared a post, one verdict would answer both. A post therefore has one epoch per shard.
- A call that failed alone counts as the cause. In a merged post, a batch of one line is not alone, so that failure has its own code.
- Inherited notices must stay apart from requests. Posting each batch alone would cost banks times workers after a takeover, so they merge among themselves.

## Results

Five nodes and 1,024 banks with both endpoints, on a shared host with 32 cores and a load average of 50 to 180. Each row is one run, and its latencies say little.

| Offered | Endpoints take | Failed | Posts/s | Lines per post | Descriptors per node | Cores of all nodes: posting, relay |
|---|---|---|---|---|---|---|
| 10,000/s | 0 | None | 28,285 | 1.0 | 3,400 to 3,900 | 1.5, 0.2 |
| 10,000/s | 1.2 s | None | 16,248 | 2.0 | 6,500 | 1.3, 0.4 |
| 60,000/s | 0 | Nearly all: the nodes got 3 cores together | 6,439 | 5.5 | Up to 3,800 | 0.5, 0.1 |
| 60,000/s | 1.2 s | 95%: the nodes got 5 cores | 11,777 | 5.8 | Up to 7,000 | 0.7, 0.2 |

No node halted. At 1.2 s the posts had 3.2 lines per payment, so hardly any was sent twice. The target of 60,000/s is not shown by these runs.

One later run of `6314c601` had its ten cores to itself. **It misses that target for lack of CPU time.** One of the six endpoint processes crashed during the first step.

| Offered | Endpoint's delay | Finished per s | p50 / p99 | Expired; 503 or 504 | Posts per s | Lines per post | Most descriptors | Cores: all, workers, posts and relay |
|---|---|---|---|---|---|---|---|---|
| 60,000/s | 0 | 27,733 | 7.9 / 16.6 s | 9,537; 3,303 | 34,174 | 5.8 | 3,386 | 6.9 and 0.9 of the compiler, 3.2, 1.4 |
| 60,000/s | 1.2 s | 39,815 | 8.7 / 16.1 s | 12,928; 380 | 37,107 | 6.9 | 6,670 | 7.9, 3.8, 1.6 |

The remainder got 429. No node halted, and the deep audit balanced. Admission still lets payments queue for seconds and expire, instead of refusing them at once.

The reproducers of F13, F28, F53 and F66 pass, in one run each on a host with a load average of about 100.

## Wrong guesses

- **A healthy relay has current settings.** A relay holds back lines until it has the owner's settings. In 5 of 150 simulated seeds notices never arrived; the one that was traced had a relay without replicas, which the simulator
  never gives settings. Heartbeats now carry the version, and owners skip a relay that is 1 s behind.
- **A stamp in the relay's future is harmless.** It counted as the present. After a reboot the relay's clock can be lower, so a delayed frame for the previous process looked new: in 1 of 800 simulated seeds a notice
  arrived 3.7 s after its lease check. A frame now names the relay's process.
- **A new lane needs only a constant.** Sessions had queues for 8 lanes, and the relay's was the ninth, so each heartbeat ended its connection. The process tests that ran before the commit passed, because they reconnect at once on loopback.
  A cluster with WAN delays had no quorum. `LaneTest` now compares the two numbers.

## Limits

- A post costs about 50 µs of a node's CPU. Small banks have too few lines per site to merge without delay, so with thousands of equally small banks a payment waits up to 400 ms per approval. Pulling has no such wait.
- The parts of refused posts are still posted per worker, so an endpoint that answers 500 to everything costs a post per worker every 2 s.
- An endpoint that accepts connections and stays silent is not offline, because it may answer within 10 s.
- A line to the payer's bank has no `payee_participant` until the saga has reached the payee.
