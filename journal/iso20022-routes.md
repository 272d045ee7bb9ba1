# ISO 20022 routes

The [codec](iso20022-codec.md) had no route. [The manual](../docs/iso20022.md) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a transaction runs | It fills the fields of an existing route, so aliases, transaction ids, admission and the row path are those of JSON. | An operation per message type, which would repeat each rule |
| The form of an outgoing message | One more field, `document`, in the line. Sequences, acknowledgements, relays and the client's consumer are unchanged. | A stream of XML, which needs its own framing. Bundling lines into one document, which a relay could not repeat one at a time. |
| Who writes it | The owner, once per line | The gateway, which would have to decode each line |
| The epoch of a pacs.002 | None; the verdict counts in the epoch that applies it. A repeated request keeps its `MsgId`. | The epoch in `MsgId`. After a takeover, a bank would get a second message with the same `TxId`, discard it as a duplicate, and let the payment expire. |
| Parties and remittance | In the saga's details, and removed before the notices and the history. The history keeps `MsgId`, `InstrId` and `UETR`, which later messages must repeat. | A table beside the sagas, which needs its own snapshot and capacity rules. A flag in the row, whose words are full; the end of a saga now skips through the details instead. |
| A replay after the keys have expired | A message moves money only within half of the key period of its `CreDtTm`. | 20 s from that time, which would refuse files and local times without an offset. No limit, which pays twice after a day. |
| A repeated pacs.004 | The recall stores the key of the return that accepted it, and the shard refuses the refund if a recall is open or the total has changed since the gateway's reads. | Looking only at the latest recall. A repetition would then accept a later recall, or refund after its own accept. |
| A BIC that has changed | A rejection for a BIC or a time first looks the transaction id up. | Rejecting at once, which reports `RJCT` for the repetition of a settled payment |
| `CdtrAgt` | Must hold an `Othr/Id`, which costs one local read. An IBAN decides by itself. | No check. A sender that means an account number within that bank would pay another bank's customer. |
| Messages above 64 KiB | One thread per node parses them. | The event loop, which 8 MiB would block for about 100 ms |
