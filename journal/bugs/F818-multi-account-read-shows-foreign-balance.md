# F818: A multi-account read showed balances that the account never had

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

Eight accounts paid each other while `GET /v1/accounts?ids=` read them. 345 of 3,296 balances were in none of the account's entries, against none on 0.4.0.

## Cause

An irrevocable credit in a channel has left its payer and not reached its payee. `CutCombiner` added it to the payee's balance at the cut, but the payee can apply other entries first. Both checkers permitted exactly that.

## Options

| Option | Outcome |
|---|---|
| A cut without credits in transit | Impossible without pausing payments: two shards that pay each other continuously always have one in a channel. |
| Read the payee later, when it has applied the credit | Its entries until then include credits from after the cut, so their payers must be read later too, without an end. |
| Omit the amount | The sum of the accounts would be wrong. |
| **Count it as held by its payer** | Built. 0.4.0 showed the same while its credit was on the way. |

The read's barrier at the payee's shard precedes the cut, so such a credit was not acknowledged when the read began, and showing the payment as unfinished is not stale.

## What remains

`held` is not always that of an entry, as before, and has the amount without its fee. A program that sums only `balance` must add `held`, as it already had to for every payment without an attestation.

The legs of a committed group still count as credited, as in 0.4.0. That cannot be avoided: two payees can apply the legs of overlapping groups in different orders for as long as the traffic lasts, and then no
pair of their entries has the same set of groups. The read has to give up either "all legs or none" or the entries' balances, and keeps the former.

## Tests

`AttestedTransferTest.showsACreditInTransitAsHeldByItsPayer`, which failed before. The simulator's `ResponseChecker` now requires exactly this `held`, and `verify` a balance of an entry plus only legs
(`HistoryCheckerTest.permitsACreditInTransitOnlyAsHeldByItsPayer`).
