# K13: A cluster and its restored copy can both accept payments

This bug is open. A model found it in [the design review](../design-review.md). If the operator skips step 1 of a restore, or a node that seemed lost returns with a quorum, the same funds can be spent in both clusters.

## Cause

`restore` reads a backup and never contacts the source, and the source asks nobody before it accepts a payment.

## Why it has no fix

To the source, a restore from a copied backup is indistinguishable from no restore, because no message reaches it. It could only be stopped by a lease that it must renew at a place that every restore can
reach. The archive is the only such place, and payments are promised to continue while the archive is down. A full backup has no such place at all.
A model acting as an independent reviewer checked this argument against the code.

Two partial measures were considered, and not built:

| Measure | Objection |
|---|---|
| `restore` writes an object that stops the source | It misses the usual case, a source that is cut off. Whoever can write to the archive, or forgets `--rehearsal`, would stop production. |
| `restore` refuses while new cuts appear | It misses the same case, and refuses the documented restore of an earlier time beside a running source. |

## Test

`RestoredSourceTest.refusesPaymentsOnceItsBackupIsRestored` is expected to fail.
