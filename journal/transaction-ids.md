# Transaction ids

## Problem

An idempotency key is unique per payer account, so one shard decides it. A transaction id is unique per bank, whose accounts are
on all shards. Every ISO 20022 payment has one. So the record of used ids must be on disk, and a payment with a credit approval
must not wait for another round trip between sites.

## Design

The id is the transfer's key. A *claim* is an indexed history row on the shard of the id's hash, deduplicated like a key. It
binds the id to one account for a time window. The claim and the transfer commit in parallel, and the grant arrives through a
channel. The payer's owner calls the payee's bank when it proposes the grant, so the grant's commit overlaps the approval.
After 1 s without a grant, the owner reads the claim and its holder. It declines the transfer as a duplicate, or replaces a
claim whose window has passed without a holder, comparing versions. That is why a refused request binds nothing.

These alternatives were weighed and not built:

| Design | Why not |
|---|---|
| Commit the claim, then start the transfer | One more commit in series |
| The saga asks the claim's shard through a channel | One more commit in series |
| Call the payee's bank before the claim is known | The bank receives a request and a cancellation for a duplicate, under the id of a valid payment |
| The owner polls its local replica of the claim's shard | Followers have no key filters, and the confirmation is another write |
| The gateway confirms the claim to the owner | Half a round trip more |
| Tokens with release messages | A forced recovery can lose a release, which blocks the id |
| Detect duplicates without a time limit | At 600,000/s, 52 more index runs per shard per day, and archive reads on the write path |

Duplicates are detected for `key_hours` plus 10 minutes. The lookup covers the whole history.

## Wrong assumptions

- **A grant rarely arrives before its transfer.** It often does, so it cannot be dropped.
- **The receiving worker can send the claim independently** (`95b632a3`). The claim then passed admission separately from its
  transfer. Since `f816c084` the owner sends it when it admits the transfer, with the priority of a decision.
- **The 10 minutes can apply to the whole history.** That delayed its deletion (`2a1e376b`). There is now no margin if
  `history_days` equals `key_hours`.
- **Any `deadline` is safe.** One beyond the key period allowed a second payment, so it is at most an hour ahead (`44c9e02a`).

## Cost

The host was shared and heavily loaded. Nothing was measured at 60,000/s.

| Measurement | Build | Keys | Ids |
|---|---|---|---|
| Simulator, mean latency of an approved payment over 125 placements of gateway, payer and claim | `f816c084` | | +13.4 ms |
| `scheme` at 3,000/s, 10 cores, p50 / p99 in ms | First design | 324 / 449, 310 / 435 | 337 / 444 |
| The same, CPU per saga in µs | First design | 1,404, 1,568 | 1,549 |
| The same, retained bytes per transfer per replica | First design | 306, 305 | 336 |
| `DataPathBenchmark`, worker µs per transfer over five sites | | 21.2, 19.4, 16.5 | 35.6, 45.1, 46.1 |
| The same, allocated kB per transfer | | 4.1 | 11.8 |
| The same, log bytes per transfer | | 41 | 80 |
| `scheme` offered 20,000/s on 10 cores without a full warm-up, completed per second | First design | 10,258 | 4,977 |
| The same | `f816c084` | 18,190 | 10,259 |

`DataPathBenchmark` is an upper bound: its transfers have no approval, so without an id they do not wait at all. Its profile is
flat, with 20% in `applyGrant` and 5% in `applyClaim`.

The only run of `f816c084` at 3,000/s failed the latency target: p50 1,082 ms and p99 4,294 ms, with no miss and no violation.
Worker threads waited for a core 34% of the time, reads had a p99 of 3,154 ms, and the generator lagged too. That indicates
contention on the host, but the run has no counterpart with keys, so it does not exclude a regression.

**Open:** under overload, ids complete about half as many payments as keys (one run each). The resolution of late grants
[takes little CPU time, but can outlast the deadline](iso20022-costs.md#overload); `overdue_claims_total` counts those resolutions.

## Does the check of P16 detect errors?

Each rule was removed in turn, and the simulator ran 40 seeds.

| Change | Seeds that violate P16 |
|---|---|
| None | 0 |
| No claim step | 25 |
| A replacement does not compare versions | 4 |
| A replacement does not wait for the window | 7 |
| The claim of a refused request binds the id | 31 |
| The bank is called before the grant | 24 |
| No deadline | 18 |

Without the claim step, `verify` reported 102 violations of P16 on real processes.
