# A replica runtime that knows no money

## The problem

`replica` imported the payment requests and the saga engine, and `storage` depended on both through it. The runtime switched on request
types in the router, the write window, the owner, the waiters and the cuts, so each new operation changed it. A log command was an enum
ordinal without a length, and nothing said which rules a log followed.

## What replaced each switch

| The runtime knew | Now |
|---|---|
| Which writes are new work, keyed or safe to repeat | `WorkClass` and `Idempotency` on the request |
| When a transfer or a settings change is final (two waiter tables) | `ApplyResult.Pending` and `Effect.NotifyWaiter`; one table, also for reads |
| Verdicts, and a log command for delivered cancel notices | The application maps an endpoint's answer to an ordinary write |
| Credit replies and audit totals | The machine selects the messages that affect a cut; the protocol combines them |
| Error codes | Five kinds of `Refusal`, which become the application's problem at the edge |

Type parameters for request, response, call and statistics were the alternative to marker interfaces. They would have spread over nearly
every class to save a few casts in `engine.runtime`, so they were not built.

The waiters of one saga used to share the first one's deadline. With reads that wait on a shared key, a late read would have timed out at
once, so each waiter has its own.

## The log entry

A code and a length on each write and message would have added 3 B per transfer. A command is therefore a run: all messages of an entry,
or the writes of one site with consecutive request ids. A message keeps only the low byte of its sequence number, which the channel's
state implies. That byte still catches a repeated or skipped message, except at a multiple of 256.

Framing per transfer, with one write and two messages, the writes grouped by five random sites, and 60 shards. It excludes the request
(34 B with a UUID key) and the messages' contents. These are encoded sizes of synthetic entries, not a cluster's WAL.

| Transfers per entry | Level 1 | Level 2 |
|---|---|---|
| 1 | 24 B | 21.0 B |
| 10 | 24 B | 13.2 B |
| 100 | 24 B | 8.6 B |

At ten per entry, 4.5 B of that is run headers, mostly the 8-byte request id. A goal of 47 B per transfer also needs shorter messages:
each still has its own acknowledgement and cut number.

Level 1 is not re-encoded. Its translator and the level-2 decoder call the same `CommandSink`, which is also the interface of the encoder.

## Where the feature level is stored

Asking the restored machine for its level is too late: a checkpoint of a later level may not decode, and a copied snapshot that does not
decode is discarded as damaged and fetched again. The runtime therefore writes the level as the first chunk and checks it first. That
chunk starts with two zero bytes, which no checkpoint of level 1 does. For the same reason an activation in the log is checked when it is
decoded, and not with the batch of commands that follows it.

## Cost

`peak` at 60,000/s for 12 s, with 200,000 accounts, 10 shards and five nodes, alternating between the commits before and after the
change (the second still with the old engine behind an adapter). The host's 32 cores had a load of 34 to 54 from other work.

| | CPU of the nodes per transfer | p99 | Misses |
|---|---|---|---|
| Before | 128, 106, 140 us | 503, 507, 369 ms | 0 |
| After | 129, 125, 122 us | 443, 413, 378 ms | 0 |

The means are 124 and 125 us. The noise would hide a change of 10%, and the maximum rate was not measured.
