# The outcomes of messages

## Problem

`RJCT` lets a bank release its customer's funds, so no copy of that message may pay. A refusal stored nothing (F810), and a declined duplicate was found only through its account (F823, F834).
The record cannot be on the payer's shard: the account may not exist, be another bank's, or change with its alias. It must also be ordered against a copy that is already on its way.

## Design

The claim's shard stores one outcome per bank, id and hash of the content, and a marker for the id. The owner's key check admits one claim or outcome of an id at a time.
A claim without the content's hash is refused for a marked id, and one with it gets no grant. So the worker of each later transfer presents its hash, and a rejected message gets its outcome instead of a claim.
The rejecting request then reads the claim that preceded its record, and that claim's holder after its window has ended. If the holder is a copy, its status is the answer.

The path of a normal payment gains one hash and one probe of the key filter at the claim's owner. Its claim, grant and saga are unchanged. We did not measure the probe by itself.

## Options

None of these was built.

| Option | Why not |
|---|---|
| A rejection is a claim without an account, and uses the id | It cannot be stored while another payment holds the id, which is F834. If it extended that claim, a bank that reuses its ids daily would never get one back. |
| A declined transfer on an account of the sender | The sender may have none in that currency, and it would appear in that account's records. |
| Every claim and grant carries the content's hash | It adds 8 bytes and two hashes to each payment, and both formats would change at the finalization. |
| Outcomes share the key hash of the id's claims | A bank that sends one `TxId` for all payments would make each lookup read all its rejections. |
| Look for a copy first, and store the rejection then | A copy can start between the two. |

## Wrong guesses

- **One key serves every rejection.** An existing test corrects a `CreDtTm` that was too far ahead, and expects the payment. That rejection's key now includes the time, and a claim checks both keys. Since [F988](bugs/F988-unstored-rejection-changes-to-acsc.md) it binds the other copies too.
- **`key_hours` covers a message's validity.** It does unless the message is early: one that is 13 hours ahead is valid until hour 25. Reading old history for every payment was too costly, and reading it only for late
  copies covers wrong time zones but no wrong dates. So each shard keeps such rejections in memory until their validity ends: 256 per bank and 2,048 in all, about 400 kB. Beyond that the answer is `PDNG`, with the cause in its text.
  A date years ahead keeps its entry for years.

## Limits

A rejection that was answered at level 5 is not stored, so its copy can pay after the finalization too. A forced recovery can lose an outcome, as it can a key.
