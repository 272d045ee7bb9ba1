# Repairing what a forced recovery lost

## Problem

[Reconciliation](channel-reconciliation.md) listed transfers that had lost one side, but left wrong answers. A retry credited twice after 24 hours or
beyond 100,000 losses. A lost and retried transfer of 30 could be refunded 60. A completed transfer without its credit could be refunded. Plain
reboots also entered the reconciliation: one end of a channel had jumped by 2^32, and a second generation compared it with an end that had not.

The options below were compared by counterexample, and only the chosen ones were built.

## Reboots

| Option | Why not, or why |
|---|---|
| Do not jump without a loss | A message of the abandoned log can still be in an inbox. |
| Remember the position before the last jump | Fails when the ends take turns to resume alone. |
| Compare message counts, which ignore jumps (chosen) | Three numbers per peer, and no work per message. |

Counts alone would hide one real loss that the jump used to reveal: a resumption trims the outbox, and the receiver then forgets those messages.
A count below the sender's origin is therefore a loss too.

## Refunds of a retried transfer

| Option | Why not, or why |
|---|---|
| The retry adopts the lost id | A retry that arrives before the reconciliation already has a new id. |
| Key refund totals by the key's hash | A key that is reused after it expires would share a total. |
| Refund under the id of the credit entry (chosen) | The gateway reads the original from the payer's shard anyway. That read maps the id, and refuses a missing credit. |

## Refunds during a reconciliation

Until the findings are applied, nobody knows whether a credit is lost, and the two shards resume independently.

| Option | Why not, or why |
|---|---|
| The payee's shard refuses while its channel is suspended | It can resume before the payer's shard has its findings, and the original can come from a stale replica. |
| The payee's shard looks for the credit's time in its gaps | A credit in the millisecond of the last surviving entry is ambiguous, and a shard keeps 16 gaps. |
| The original carries the payee's generation that its shard has reconciled (chosen) | The payee's shard compares it with its own when the total is read. The total's version covers the time from there to the log. |

## Lost credits

A new account can have the id of a lost one, and an account row has no creation time. Adding one would cost 8 B for every account. A shard instead
records up to 65,536 accounts that it creates after a generation starts, and repeats nothing beyond that. From level 4 it compares row indexes, which has no limit.

A repeated credit has its transfer's id and a later time. The next reconciliation recognizes it by that, even if the payer's shard has forgotten
sending it. Working through second recoveries showed another fault: if the surviving credit was lost later, a retry debited the payer and credited
nobody. Each window of findings now also removes the losses whose credit has vanished.

## Resolution

The named account can be on any shard. A new channel message for the booking could itself be lost and would need its own reconciliation. The
gateway therefore binds the loss to the account, makes a deposit or withdrawal, and records the outcome. The bank sees the booking in
its entries and events, and history needs no new record.

The first version relied on the deposit's idempotency key, so an interrupted resolution paid again after the key had expired. The account's shard
now keeps a receipt of each booking for ever. Deleting it after the outcome is recorded would let a concurrent second call pay again.

Duplicated fees, and what level 2 counted without storing it, were only totals. They are now losses with payee 0, so they need no second way to
resolve them.

## Where losses are stored

They took an estimated 240 B of heap each. An hour that is lost at peak would be tens of gigabytes.

| Option | Why not, or why |
|---|---|
| Indexed history records | Retention deletes history, and differs between replicas. Apply cannot read it, so the owner would have to log a lookup with each payment. |
| Compact rows on the heap | Still a limit. |
| An embedded B-tree store | Needs closing whenever a machine is replaced, and has its own cache on the heap. |
| Unlinked, memory-mapped files (chosen) | Checkpoints remain the only durable copy, so there is no new format or recovery. A change appends, so a capture is one offset. |

In one run on a busy host, one shard held 5 M losses with 5 MiB of heap. An insertion took 1.1 us, the lookup of a key without a loss 0.4 us,
and a scan 1.2 s.

An audit used to list the first 2,000 losses in insertion order, which a checkpoint of level 2 changes. It now lists the lowest sequences.

## Tests

On the earlier code, 7 new cases of `ChannelControlTest` and the 11 repair cases of `LossTest` failed. The test of a late retry first passed there by
accident, because the retry got the lost transfer's sequence and so its id.

## Limits

- Each page of `audit losses` scans its shard's losses, and each checkpoint rewrites them.
- The requests that repeat lost credits wait on the heap until they are acknowledged.


