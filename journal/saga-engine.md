# The saga engine

## Problem

One class ran one fixed saga, and the order of each enum was its storage format. A new field touched 22 files and a new step about 37.
Either would have stopped the old replicas of a shard during an upgrade.

## What was built

A `SagaDefinition` is a table of steps, and `SagaEngine` runs any of them. An `OperationSpec` declares an operation once, beside its
record, parser and codec. The gateway's switch over operations, its three authorization classes and its cache of account owners are gone.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a log of level 1 is applied | It is translated into the present commands, and a few rules branch on the replicated level. Its holds and refunds have definitions of their own. | Keeping the old engine for the log tail: a second data path. Draining the log before the upgrade: a crashed cluster could not be upgraded. |
| The state hash across the upgrade | It restarts at the activation of level 2, from the settings, the totals and the history offset. | Continuing it: the new engine would have had to reproduce the old hash, omissions included. |
| Who authorizes an accept | The payer's shard, because `resolve_payee` records the payee's participant. | The gateway, by reading the payee's account: that is how a bank that created a missing id could capture a hold. |
| The public state during `resolve_payee` | `approving` | A new state: generated clients reject unknown enum values. |
| Holds that are open at the upgrade | They stay `held` and look up their payee. Only a missing payee ends them. | Moving them back to `approving`: a read would go backwards. |
| A payee's read of a transfer in `crediting` | It waits for the credit reply. | A 404: the payee may already see the entry, so P6 would break. Asking the payee's shard: an account created later would see earlier declines. |
| Limits of level 1 | They count as the operator's. | As the participant's: the checkpoint does not say who set them, and that guess would fail open. |
| Steps' stamps in a saga row | Two columns per step that can wait | Packing epoch and time as deltas into one. A forced recovery now makes epochs 41 bits wide. |
| Key spellings | A request carries the header's spelling. While keys of level 1 can exist, a lookup tries both forms, the request's own first. | Normalizing at the gateway: level 1 can hold two payments under `order-1` and `"order-1"`, and each retry must find its own. |
| Settings | Persistent maps, shared between the replicas of a process | Copying four maps per change on each of 305 replicas, which made creating participants quadratic. |

One stored fact is no longer visible to everyone who could see it. Level 1 did not record who held the payee of a rejected or expired
hold, so only the payer's side sees such a hold now. The compatibility fixture found this, as a retried reject that got 404. The
alternative was to look up the account's present owner, which shows the hold to a bank that created the id afterwards.

## Refund counters

A counter stayed on the heap for 92 days. At 1% refunds of 60,000 transfers/s that is 4.6 billion counters. The capacity limit alone
would have turned this from a crash into refusals within hours.

An idle counter now moves into the history as an indexed record. Apply cannot read the history, so the gateway reads the total first and
passes it with the refund. The shard uses that total only if no counter that changed after the read has left memory since.

- The first version compared log times. The reference-model test refused a valid refund: log time stands still on an idle shard, so
  the read and the previous refund had the same time. A version number replaced it.
- A lookup by the owner, like that of a key, was the alternative. It needs a second kind of reservation in the replica runtime.
- The first refund of a transfer reads one filter block of every index run of its shard. This is not measured on a long history.
