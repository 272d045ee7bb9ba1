# Checking the corrected payment rules

## Problem

The saga engine changed who sees and decides a transfer, when a hold is `held`, and where fees go. `verify` expected the old rules.
The simulator passed on the new engine without any new check, because it sent every decision and every read by id as the operator, and
had no sweep, closed account or change of limits.

## Method

The expectations come from the public rules, not from the engine. Neither checker calls the engine's `isVisibleTo` or its key parser.
Both use only the order of requests and responses, because log time can differ from the checker's clock under clock faults.

| Question | First idea | What was kept |
|---|---|---|
| When must a payee see a transfer? | Once a response has shown its `credit` step | Also once the payee's own entries have shown the credit, which is one message earlier |
| When was a hold certainly open? | Between its step times | From its first sighting until the first decision was sent, if a decision ended it |
| What may the accrued fees be during a sweep? | Anything between the bounds with and without the sweep | The charged fees less some set of whole sweeps |

## Mutations

Each row is one change to the engine, run with seeds from 1.

| Mutation | Failing seeds | Failing check |
|---|---|---|
| A refused credit is visible to the payee | 2 of 12 | `VISIBILITY` |
| A confirmed hold is hidden from the payee | 8 of 12 | `VISIBILITY` |
| A read by id does not wait for a credit's reply | 3 of 12 | `VISIBILITY` |
| The list has every participant's holds | 6 of 12 | `VISIBILITY` |
| The list has only the payer's holds | 4 of 12 | `VISIBILITY` |
| The payer may accept | 1 of 12 | `AUTHORIZATION` |
| A stranger's verdict counts | 4 of 12 | `VISIBILITY` |
| An accept of another amount gets 200 | 8 of 12 | `VALID_RESPONSE` |
| The payee's refusal of a hold is ignored | 6 of 12 | `SETTINGS_ENFORCED`, `AUTHORIZATION` |
| The operator's freeze ends nothing | 6 of 12 | `SETTINGS_ENFORCED` |
| A participant's freeze ends sagas | 2 of 12 | `SETTINGS_ENFORCED` |
| A participant may loosen a limit | 1 of 12 | `SETTINGS_ENFORCED` |
| A refund costs a fee | 4 of 12 | `SETTINGS_ENFORCED` |
| A quoted key is stored with its quotes | 12 of 12 | `P8_IDEMPOTENCY` |
| A sweep skips one shard | 1 of 12 | `P5_CONSERVATION` |
| The audit omits fees in a channel | 4 of 16 | `P5_CONSERVATION` |
| The accrued fees omit those in a channel | 1 of 16 | `P5_CONSERVATION` |
| A quota permits one saga too many | 4 of 124 | `SETTINGS_ENFORCED` |

The two mutations about fees in a channel at first passed 12 of 12 seeds. A run started without a fee, and a cut rarely met a sweep.
Most runs now start with a fee, and each sweep is followed by two cuts. That caught the audit. The accrued fees still passed 16 of 16,
because the lower bound subtracted every concurrent sweep, which is more than any part of one. Counting whole sweeps caught it.

The quota's check is weak, because few responses prove that two sagas were open at once. The checks of `verify` were shown to fail on
forged histories only.

## A fault that the review found

The released version could store one transfer under `order-1` and another under `"order-1"`. The lookup tried both spellings in flight
before either in the history. If one was an open hold, a retry of the other got 422, and its lookup returned the hold. The request's
own spelling now comes first in both places. The simulator starts at level 2 and could not have found it.

## Faults that the longer series found

One of 6,500 seeds never healed after a forced recovery. The control shard had held two different cluster maps with version 13, and one node
kept the first, because maps were compared by version alone. It looked for two replicas at the wrong nodes, so neither found three recovered
peers. Maps with equal versions are now ordered by a checksum, which gossip carries. That seed passes with either direction of the order.

In another, a node halted with a state hash mismatch although nothing had diverged. A forced recovery had committed a new entry at index 67,
and a replica of the old generation compared its own hash at that index with three of the new ones. Hashes are now compared by term and index.
