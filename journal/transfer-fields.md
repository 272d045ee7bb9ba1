# Transfer fields, refunded amounts and hold notices

Banks need metadata, reason codes, the counterparty's name, the refunded total and a notice of each hold. A plain transfer uses few of these, so
it should not pay for them.

## Optional fields

A column per field would widen every saga row and history row. `TransferAttributes` instead follows the key and the reference in the saga's encoded
details, and is omitted when it is empty. The bytes of levels 1 and 2 are therefore still valid. Metadata stays one sorted byte array, because
2 KiB can be over 1,000 pairs.

A refund's own `reason_code` is stored beside that of a verdict. With one field, a declined refund would no longer match its retry.

## `refunded_amount`

The total of a transfer's refunds is on the payee's shard, and the transfer on the payer's.

| Option | Result |
|---|---|
| Always read both shards | Rejected without a measurement: `peak` reads transfers that were just acknowledged, and each read would gain a read barrier and a history lookup. |
| Keep a second total on the payer's shard | Rejected: it would lack the refunds of levels 1 and 2, and a forced recovery could make the two differ. |
| Read the second shard only if a filter allows a refund | Chosen |

A refund credits the original's payer, so it passes the original's shard. `RefundFilter` keeps that shard's last sequence at such a moment, in 2,048
buckets by account (16 KiB per replica). A newer transfer has no refund. The filter is not replicated, so after a restart every older transfer takes the
second read. Refunds in flight are subtracted from the counter. Retries and events show 0, because a retry must return the original result.

A failed second read first failed the whole request, so one shard's outage hid outcomes on all others. It now gives null. The filter also missed refunds
replayed from a log of level 2, whose credit messages name no definition, so activating a level marks all earlier transfers as unknown.

## Hold notices

A notice is a history record, so the existing cursor, one history offset per shard, orders it with the outcomes and stays valid. The first version copied
the hold's row and details into an indexed record. The present one has no index entry, and only the id, the two participants and the fee. A reader takes the
rest from the open saga, or from the terminal record by the key index. The participants spare it the lookups for other banks' holds. The price is that a
replay from the archive needs one archive lookup per hold. Dropping the key instead would have needed no lookup, but the payer's bank would have lost a field.

With the first version, one pair of `peak` runs (30,000/s for 15 s, 500,000 accounts, five nodes, 10% holds) retained 78 B per transfer and replica before and 82 B after.
Their CPU times, 205 and 129 µs per transfer, say nothing about the change, because the host's other load differed. In `GatewayBenchmark` on the same
loaded host, a warm batch line took 1.39 to 1.64 µs before (five runs) and 1.45 to 1.77 µs with the four new output fields (four runs).

One later run at that rate and size, with 10 shards, retained 79 B with the present version.

## Memory

2 KiB of control characters are 12 KiB of JSON, twice the reservation of a result. Metadata is therefore limited to 6,400 B of JSON, which admits 2 KiB of
any printable text. Raising the largest estimate by even a tenth kept the batch of `MemoryLimitTest` from starting. An event page ends at 128 KiB of metadata, and a hold with such metadata counts several times
towards a page's limit.

The first attempt reserved the largest metadata for each hold of a page. A batch starts only if two of the largest results fit, so under the small budgets of
`MemoryLimitTest` no batch started.

Five nodes with 512 MiB of heap each took floods of 20 s from three participants, with the largest metadata as one value, as escapes and as 1,024 keys. No
node failed, and every transfer of a fourth participant succeeded.

| Flood | Result | Slowest transfer of the fourth participant |
|---|---|---|
| Holds | 35,627 held, and then `capacity_exceeded` | 1,358 ms, on new nodes |
| Transfers | 188,000 answered with 200 | 549 ms |
| Reads, hold lists and event streams whose results are not read | | 467 ms |
| Groups of 100 legs | 1,800 answered with 200 | 647 ms |
| Holds whose approval endpoint never answers | 8,038 approving | 431 ms |
