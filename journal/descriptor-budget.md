# One budget of file descriptors

## Problem

With 160 banks at 60,000 payments/s on 15 machines, the endpoints slowed, each node opened 20,000 descriptors, and 10 nodes halted when storage could not open a file. The API could take half of the limit
and the history an eighth. Posts had a limit of 128 connections per endpoint, and none per node. Reading the other users showed three more without a bound:

- The WAL kept every segment and spare file open, and their number grows with the log.
- The API's listener accepted faster than the other event loops closed the excess.
- Each lookup of a host name needs a socket, and thousands of endpoints can look up at once.

## Options

None of these was measured; they were judged by reading.

| Option | Verdict |
|---|---|
| Let storage retry after `EMFILE` | Rejected: commits would wait for a bank's timeout of 10 s. |
| One pool from which the API and the posts borrow | Rejected: a post cannot be evicted without losing its verdicts, so the API would wait up to 10 s for its share. |
| Charge descriptors to the memory budget, as the API did | Removed: it is no hard limit, and `ConnectionShares` already evicts by count. |
| **Fixed parts, computed at the start** | Chosen. At 20,000 with 60 shards, the API and the posts get about 7,900 each. The API had 10,000. |

An endpoint may have as many posts open as remain free, so N slow ones leave 1/(N+1) of the part. That fails once N exceeds the part, so endpoints with an overdue post also leave an eighth.
Idle connections count, and the least recently used one closes before another opens. Netty's `FixedChannelPool` cannot evict across pools, and was replaced by a deque.

## Tests and limits

`DescriptorLimitTest` runs five processes with a limit of 1,024 against 1,100 silent banks, floods the API and peer ports, and checks the refusal at 512. The case with silent banks was not run on the earlier code.

The reserves for replicas, peers and the archive come from reading their code; no counter enforces them. Nodes that join later, and a second archive, have only the unassigned thirty-second of the limit.
