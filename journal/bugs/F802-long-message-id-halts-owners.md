# F802: One ISO 20022 notice halts each owner in turn

Found by a model acting as an independent tester.

## Symptom

A cluster with 260 shards started a generation. The first outcome for an ISO 20022 bank from a shard above 255 halted its owner, then each successor, and again after a restart.

## Cause

A generation raises a transfer's sequence to 13 hexadecimal digits, so an id from a shard with three digits has 34 characters. `LineDocuments` added `C-` for the `MsgId`,
and `XmlOutput` refused 36 characters. The exception left the worker's loop, which halts the node. The notice is replicated, so every owner wrote it.

## Fix

- A `MsgId` that would exceed 35 characters has the letter and the id's three numbers at a fixed width. That holds every id that `TransferId` parses for 4,096 shards.
- `ApprovalCodec` catches a failure of the ISO 20022 fields, delivers the line without them, logs at most one error per worker in 10 s, and counts it. This is outside apply.

Neither changes the log or a peer message, so a halted cluster starts at level 5. On data on which three nodes of 0.5.0 had halted, the notice arrived 14 s after the start, with both balances right.

| Option | Result |
|---|---|
| Drop the hyphen after the letter | 35 characters, but 36 again once a sequence has 14 digits |
| The short form for every id | A line that is repeated across an upgrade would change its `MsgId` |
| Drop a line that cannot be written | The relay counts the lines of a batch, and the bank would lose an outcome that the JSON fields still tell |

There is no cost for a line that can be written.

## Tests

`ApprovalCodecTest`. Five of its eight cases failed before the fix. `AgedClusterTest` has such notices on real nodes.
