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
| A replay after the keys have expired | A message moves money only within half of the key period of its `CreDtTm`, and [at most 12 hours](bugs/F680-longer-key-period-revives-messages.md). | 20 s from that time, which would refuse files and local times without an offset. No limit, which pays twice after a day. |
| A repeated pacs.004 | The recall stores the key of the return that accepted it, and the shard refuses the refund if a recall is open or the total has changed since the gateway's reads. | Looking only at the latest recall. A repetition would then accept a later recall, or refund after its own accept. |
| A BIC that has changed | A rejection for a BIC or a time first looks the transaction id up. | Rejecting at once, which reports `RJCT` for the repetition of a settled payment |
| `CdtrAgt` | Must hold an `Othr/Id`, which costs one local read. An IBAN decides by itself. | No check. A sender that means an account number within that bank would pay another bank's customer. |
| Messages above 64 KiB | One thread per node parses them. | The event loop, which 8 MiB would block for about 100 ms |

## A verdict without an epoch

An epoch keeps the answer to a former owner from deciding. A pacs.002 has none, so I went through the ways in which an old one can meet a waiting saga. This was done by reading the code, and changed nothing.

| The old pacs.002 meets | Result |
|---|---|
| The same payment under a new owner | Right. The terms of a payment never change once its bank is asked, and it is asked in one step. The first verdict wins, and the bank is told the outcome. |
| A payment that replaces one lost in a forced recovery or a restore | No effect if it names `OrgnlMsgId` or `ClrSysRef`, because [no transfer id is used twice](lost-identifiers.md) |
| A return of its payment | No effect. Only the return's own id names it. |
| A new payment with the same `TxId`, after the claim has expired or was lost | **It decides that payment if it names only `OrgnlTxId` and `DbtrAgt`.** That needs a payer's bank that uses the id again, and a payee's bank that repeats the old verdict within the new payment's timeout. An epoch would not tell the two apart either. |

## In `verify`

The racers of P16 and P17 send pacs.008, pacs.028 and pacs.004 beside their JSON lines, so that each format is checked against the other and against the balances. They write the XML themselves. The simulator has no gateway, and so no ISO 20022.
The first run with pacs.004 messages found [F730](bugs/F730-return-rejected-after-a-competing-accept.md). Two builds that each lacked two of these rules ran for 35 s with two faults:

| Removed rule | Violations |
|---|---|
| `TxId` is a transaction id, and not only a key | 549 of P16 |
| An accepted recall stores the key of its pacs.004, and the gateway compares it | 52 of P17 |
| `deadline` applies to a pacs.008 | 27 of P16 |
| The shard refuses the refund of a pacs.004 after an intervening accept | **None.** It needs a gateway that pauses between two requests, so only `PaymentReturnTest` covers it. |

## Cost against JSON

These are single runs on 20 cores of a 32-core AMD EPYC host, whose other cores ran builds and tests. That inflates every CPU time, so compare only within a pair. None had a miss or a violation.

    bin/sagaledger bench --workload scheme --nodes-per-site 1 --accounts 200000 --participants 200 --rate 15000 --warmup-s 30 --duration-s 15 OPTIONS

| Pair | Options | p50 / p99 in ms | Nodes' CPU per payment | Allocated | Retained per replica |
|---|---|---|---|---|---|
| 1 | `--pull-fraction 1 --aliases both` | 483 / 680 | 579 µs | 108 kB | 370 B |
| 1 | `--protocol iso20022` | 523 / 858 | 725 µs | 176 kB | 249 B |
| 2 | `--pull-fraction 1` | 347 / 491 | 494 µs | 75 kB | 319 B |
| 2 | `--protocol iso20022`, after the first two changes below | 396 / 544 | 741 µs | 161 kB | 250 B |

So ISO 20022 costs a quarter more than JSON with the same IBANs and transaction ids, and half more than JSON by account id. It retains less, because the JSON payments keep 200 B of metadata.
In the profile of pair 1, the difference of 3,900 samples had these parts: reading XML 760, garbage collection 390, compiling 370, writing XML 340, decoding details 200, and parsing the deadline 140.
Most of the rest is HTTP, because each pacs.002 with verdicts is a request, whereas JSON verdicts are lines of an open batch.

| Change | Gain by itself |
|---|---|
| Two flags tell whether a saga has details and notifies its payer | Decoding fell from 1.6% to 0.9% of the nodes' samples. |
| The deadline reaches the route as a number | 0.8% of the samples |
| `XmlBuffer` instead of Woodstox's writer, which 16eedda7 has | Medians of six alternating runs on that busy host: a pacs.008 took 4.8 µs instead of 7.2, and a pacs.002 2.4 instead of 4.0. I expected three times the speed. One pair showed no gain for the pacs.008. |
| A document's quotes are escaped in place | Not timed by itself; the old path had 0.6% of the samples |
| The ahead-of-time cache is trained with this protocol | Not timed by itself. Without any cache, 10,000/s on ten cores never recovered from its first seconds, while JSON did; the compilers took 36% of the nodes' CPU time. |

The totals of the two pairs do not show these gains, which are below the host's noise.

**Reading still takes about 9 µs per payment, against an aim of 4 to 5.** I expected it to be the worst gap that could be fixed, but it is 3.3 to 4.6% of the nodes' time, and half of that is Woodstox.
A tokenizer written for this project might save 2%, and would be a second parser of untrusted input.

## Found on the way

- The overloaded run had 15,458 violations. The ten that were printed had one cause: a bank that was asked twice sent both verdicts in one pacs.002, and their common `OrgnlMsgId` was taken for that of a group. f5422ac2 fixed it.
- A bank's own waiting payments could fill its memory, so that its pacs.002 got 429. 410c13e8 keeps a reserve.
- 19 messages from real nodes, of all six written types, validated against the published schemas with `xmllint`. That check is not part of the suite.
