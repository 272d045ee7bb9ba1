# The ISO 20022 codec

A pacs.008 got "invalid JSON". Banks' systems speak pacs and camt messages, and the goal is 60,000 payments/s in that form on one host, so the codec's budget was
4 to 5 µs to read a payment. **It takes 10 µs**, which is 0.6 cores at that rate. The [manual](../docs/internals/iso20022.md) describes the result.

## Method

A script generated random valid messages from the published schemas, with different ids, IBANs, BICs and names: 2,000 small ones (version 08, 1,042 B), 2,000 with random
optional elements (version 13, 1,823 B), and five of 1,000 transactions (833 B each). The figures are one thread's CPU time per transaction, as the median pass
after a warm-up, with the serial collector. Three runs of each variant alternated on a 32-core AMD EPYC host that other builds kept at a load of 10 to 15. The ranges are those runs.
The profile below used the small messages; nothing was tuned to the others.

| µs per transaction | Woodstox 7.3.0, first version | Aalto 1.3.3, same code | Woodstox, final |
|---|---|---|---|
| Read, small | 11.2-11.3 | 9.7-10.3 | 10.2-10.4 |
| Read, optional elements | 17.4-19.3 | 16.5-19.4 | 13.6-19.4 |
| Read, 1,000 per message | 10.8-12.4 | 10.0-10.6 | 6.9-9.8 |
| Write pacs.008, small | 7.0-7.1 | 6.0-6.1 | 5.8-6.0 |
| Write pacs.008, 1,000 per message | 4.7-5.1 | 4.8-5.0 | 3.8-4.0 |
| Write pacs.002, small | 4.1-4.3 | 3.3-3.6 | 3.2-3.5 |
| Write pacs.002, 1,000 per message | 2.2-2.4 | 1.9-2.1 | 1.6-1.7 |
| Allocated to read, small | 9.4-9.6 kB | 9.3 kB | 8.7 kB |

Commit b77477d2 has both libraries, selected by the system property `aalto`.

## Woodstox, not Aalto

I expected Aalto to be a third faster. It read up to 15% faster. But one element with 300,000 namespace declarations, which fits into the size limit, kept it busy until
the run was stopped after 60 s. That happens inside one call, before the caller can count anything. Woodstox has a limit for it and refuses in 36 ms.

Woodstox had its own quadratic case: 60,000 element names with equal hashes (2 MB) took 7.1 s in its table of names. `NameCounter` now refuses that message in 86 ms.
The largest schema here has 365 names, and the limit is 1,024. The slowest of 15 malformed inputs of up to 8 MB now takes 96 ms.

## Where the 10 µs go

A loop that only calls Woodstox's `next()` on the small messages, and reads no value, takes 3.3 to 5.3 µs. So the budget covers the tokenizer and nothing else. A profile of the first version showed:

| Part | Share |
|---|---|
| Woodstox | 45% |
| Building the tree of elements | 10% |
| Regular expressions for BICs, IBANs and UETRs | 14% |
| iban4j's check of two IBANs | 7% |
| Lookups, amounts, validating and encoding the details | 24% |

Loops replaced those regular expressions. That and the name counter, which adds work, together saved 0.9 µs of reading; they were not timed apart. Writing, which only the loops affect, gained 1.1 µs.

The reader builds a tree and then looks values up. Reading straight from the event stream could save the tree's 10% and some lookups, but every message type would need its own state for envelopes, repeated
elements and recovery after a faulty transaction. I did not build it. Reaching 5 µs would take a tokenizer on bytes, written for this project, which is not worth 0.3 cores.

## Forwarding parties and remittance

| Option | Verdict |
|---|---|
| Copy the sender's XML | Not built. It depends on the sender's prefixes and version, and one invalid element would make the receiver refuse a message with other banks' payments. |
| A record with names and one remittance line | Not built. It loses addresses, ids and structured remittance, which the receiver needs for screening and reconciliation. |
| A table of the types in version 08, which drives validation, encoding and writing | Chosen. An element costs two bytes and its text. The three sets average 152, 219 and 165 B per payment. |

The first version refused any text that version 08 could not hold. Of 1,500 random valid messages of version 13, with many fields at their maximum length, it accepted only 128: later versions have longer
street and town names and ids, and a year instead of a date. Such text is now truncated with a final `+`, and all 1,500 pass. Elements that 08 lacks are still lost. Writing each payment in its sender's version would keep them,
but every receiver would then have to read all versions.

## Checks against the schemas

The schemas are not part of the project, so these checks ran once, outside the suite. The JDK's validator accepted 3,000 generated inputs and the 24,000 messages of all six written types that were derived from them.
Characters outside the BMP were replaced by a letter for that check, so that it would not depend on how the validator counts their length. For the 1,500 inputs of version 08, the forwarded parties, accounts and remittance equaled the sender's as DOM nodes.

The suite uses Prowide instead. It parses each written message and writes it again, which drops unknown elements and restores the schema's order, so equal lists of elements show valid names and order, but not that required elements are present.

The external code sets are not in the schemas. The account, amount and BIC codes were compared with another implementation's table. These were not in the part that I read, and are unchecked: AB03, AB04, AG09 to AG11, AM09, AM10, ARDT, AGNT,
CH20, CH21, DS02, ED05, ED06, FF01, MS03, NARR and NOAS, and the statement's bank transaction codes.
