# Recalls

## Problem

A payer's bank could not ask for a payment back. The payee's bank could refund only for 90 days, and not from an account that it had frozen, which is the first thing that it does after a fraud.
A recall waits for weeks, so it must cost little meanwhile, and its accept must race refunds safely.

## Decisions

Only the chosen options were built. The others were rejected by reading the code.

| Question | Chosen | Rejected |
|---|---|---|
| The scope of the key | The original payment. All of its recalls have one key hash, so the existing indexes find the open or the latest one, and the owner serializes them. | The recall's payer, as for other sagas: that account is another bank's, whose keys the requester could occupy. The requester's account: a key would collide with its payment's only if both accounts share a shard. |
| The refund total at the accept | The recall stores the original's amount, and asks for that less the total. Only a counter that exists is kept in memory. | A counter for each recall: 120 B charged to the bank that did not ask, and a turn in the eviction queue every minute. A read by the gateway: every accept of a hold would pay for it. |
| An accept without `amount` after a further refund | 409 with the remainder | Returning the remainder: a retry could not be compared. |
| A cap that the accept exceeds | The recall ends. | Staying open: the funds are held by then, and a second attempt would write a second hold entry. |
| Events | `include=recalls` | Part of `include=holds`: a program that accepts every held event would return money. |

The shared hash has a cost and a gain. A bank could lengthen one hash's chain without bound, so a payment has at most 16 recalls in the key period. The limit is checked by the gateway's read, so concurrent requests can exceed it.
After a forced recovery, a surviving credit proves by its hash that a recall of this payment was accepted. So unlike a [refund](bugs/F24-transfer-is-refunded-twice.md), a lost return is repaired by a request with any key.

## Wrong guesses

- **That endpoints ignore unknown types.** The released Java client does, but the released example endpoint answers 400 to the whole post. The first version, `7dc0ca94`, would have failed the approvals in that post, and repeated the notice for ever.
  A setting would have left new banks without notices by default. So recall notices have their own posts, and one that gets 400 alone is dropped. The endpoint of 0.4.0 then got two such posts for a recall, and none later.
- **That the requester's share of the heap bounds undelivered notices.** They must not count against their recipient, whose payments another bank could then stop. But 400,000 of them were accepted for a bank that opened no stream,
  at 160 B each in the estimate. By the layout of its objects, the owner's queued call takes about 400 B more, which no share counts. They now have a limit of 8 MiB per requester and shard.
- **That the reconciliation can skip a waiting saga to its credit.** That assumes held funds. A recall now takes them first, and stays open if it cannot.

## Few and many

Five nodes with four shards on ten cores of a busy host, without network delay; two runs. In the second, the deciding bank pulled but had no stream, and the limit on notices did not exist yet. Times are medians of 3 to 50 requests, in ms.

| | 100 open | 400,000 open |
|---|---|---|
| Payment | 36, 31 | 26, 17 |
| Recall | 43, 36 | 22, 21 |
| Accept | 41, 25 | 24, 15 |
| List of a bank with 50 | 18, 14 | 12, 10 |
| List by account, as the operator | 19, 13 | 18, 11 |
| Deep audit | 44, 35 | 67, 35 |
| Close of a window | 104, 71 | 66, 43 |

Nothing but perhaps the audit grew. The first column is slower probably because the JVMs were less warm. Batches from a Python client made 27,000 and 36,000 recalls/s, and 41,000 and 48,000 accepts/s.
The heap estimate was about 305 B per open recall. One stream read the 400,000 notices in 5.6 s, without a repetition.

## Do the checks fail?

| Removed rule | Failing simulator seeds of 30 | `verify`, 30 s |
|---|---|---|
| None | 0 | Not run with this seed; 90 s of another passed, with 124 recalls |
| An accept is checked against the total | 7 | 4 violations of P17 |
| One open recall | 16 | 19 violations of P17 |
| An accept adds to the total | 12 | Not run |
| The outcome is notified | 20 | It does not check these notices. |

## What remains

- Feature level 1 dropped a refund total 92 days after its payment. A cluster that ran 0.1.0 for that long can therefore recall a part that it had refunded.
- The operator's `release_holds` ends no recall, and a requester cannot withdraw one.
