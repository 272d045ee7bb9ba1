# The backlog of notices

## Problem

An owner queued a decoded call for each undelivered notice. That copy [filled the heap](bugs/F803-offline-bank-fills-heap.md), and after an outage it [stood in front of new requests](bugs/F863-requests-wait-behind-notices.md).
The fix had to work without a new feature level, because a halted cluster cannot finalize an upgrade.

## Design

A new notice to a working endpoint leaves at once, as before. When more than 64 calls wait, their notices move to `NoticeBacklog` as ids, and a new owner starts with all of its notices there.
The backlog loads one page from the shards' tables, and the next when that is answered. Each loaded notice passes the disclosure gate.

The alternatives were argued, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does the owner find an endpoint's notices? | A queue of ids, at 8 to 12 B each | A cursor in the table needs no memory, but removals reorder the rows, and a small endpoint's page would scan a large one's millions. |
| Do all notices pass through the pages? | Only those that could not leave | A window for all would throttle a healthy endpoint that takes seconds to answer, until its payments are declined. |
| How large is a page? | It may take 500 ms longer than the fastest page of this backlog, and at most doubles. The limits are 8,192 notices and 8 MiB. | A fixed size is too large for a small bank on a hundred nodes, or too small for a large one. A fixed response time would give a distant endpoint one notice per page. |
| What happens to a refused notice? | It stays decoded with its failure count, within the worker's budget of 1,920, or 32 per endpoint. Further ones return to the backlog. | Stopping the pages at that budget would let refused notices block the others. |

## Limits

- A worker that begins while the bank is already behind takes that delay for the fastest. An endpoint's requests waited 1.3 s longer in one run.
- A page with a refused notice does not grow, and delays the next by up to 2 s.
- The notices of a takeover arrive in the table's order, no longer in that of their sagas.
