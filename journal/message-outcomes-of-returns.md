# One outcome per return or recall message

## Problem

A pacs.004, camt.056 or camt.029 first looked up its payment, and only then had a key, in the scope of that payment. A refusal stored nothing. So each copy was decided anew, in a later state:
[F806](bugs/F806-return-pays-twice-after-txid-reuse.md), [F811](bugs/F811-rejected-return-pays-later.md), [F815](bugs/F815-rejection-without-effect-ends-later-recall.md),
[F835](bugs/F835-equal-returns-without-id-pay-once.md), [F836](bugs/F836-return-is-rejected-after-deletion-of-payment.md) and [F851](bugs/F851-return-pays-twice-after-repaired-debit.md).

## Decision

[The internals](../docs/internals/iso20022.md#outcomes-of-returns-and-recalls) describe the two steps. Both use the stored outcomes of pacs.008. Only the chosen design was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Store everything on the shard of the id | One copy is refused for its balance, funds arrive, and another copy pays before the refusal is stored. Only the payee's shard can order the two. |
| Store everything on the payee's shard | That shard follows from the lookup, which is what changes. A payment that is not found has none. |
| A lease for the copy that executes | A crashed gateway leaves `PDNG` until it ends, and the shard must enforce its end anyway. |
| Let apply store its own refusals | Their texts would become part of the feature level, and the engine would need the gateway's rule of what is final. |
| One record per id, also for a rejection | A mistyped reference would use up the id. And a second message with that id needs a record of its own, or it pays once the first record expires. |
| A validity period for camt.056 and camt.029 | It refuses programs that worked. A copy with the same `CreDtTm` finds its expired outcome instead. |

## Wrong guesses

- The outcome on the payee's shard was first keyed by id and amount. It is stored later than the id's reservation, so for a moment a new message with that id would have got the old result. It now has the hash of the content that reserved the id; each message's own hash caused [F987](bugs/F987-rejected-return-pays-with-another-reference.md).
- That a stored binding is enough after a forced recovery. It can be lost with its payment while the return survives, and the copy then stored `AG09` for money that had moved. A pacs.004 that finds no payment now asks every shard for its outcome.

## Costs

- A first pacs.004, camt.056 or rejecting camt.029 waits for two more commits, and a refusal by the shard for a third. It stores up to three more history records.
  On the simulated network, the means of 20 messages over all sites rose from 334 to 714 ms for a pacs.004, from 145 to 509 ms for a camt.056, and from 263 to 515 ms for a camt.029. The simulator is deterministic, so each ran once.
- A verdict with more references than its ids is longer, and each replica compares them. That cost was not measured.
- A return or recall by `TxId` without a UETR searches the whole history for an earlier holder, so it needs the archive and gets `PDNG` while that fails. One by `ClrSysRef` or UETR does not.
- An id is now unique in the whole bank. A message without one needs a `MsgId` of its own.
- A rejected message stays rejected, so a new attempt needs a new id.

## What remains

- Level 5 stores no rejection, so a message that was rejected before the finalization can still pay.
- [F780](bugs/F780-repeated-return-after-forced-recovery.md).

## The model test

`IsoMessageModelTest` runs the real translator on the simulator. Its 8 seeds and 100 others pass. Without the stored outcomes of returns and recalls, all 8 fail.
It has no faults, and does not run the gateway's admission or its restart of a refused call.
