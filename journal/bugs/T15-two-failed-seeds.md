# T15: Two simulator seeds had failed without a fix on record

Listed by a model that reviewed the journal. Seeds 7000327 and 9300402 both pass on 0.5.0 and later. That proves nothing, because a change of the code changes a seed's run, so each was repeated on a commit where it fails.

## 9300402 was a bug, which 0.5.0 has fixed

On `50d0b4e8`, a `credited` notice arrives 3.7 s after its lease check. Four sites had rebooted, and a relay took a delayed frame for its previous process as new.
`3d2d1ce1` [fixed that](../relays.md) without naming the seed. With only its source changes applied to `50d0b4e8`, the trace is the same up to the violation at 10.840 s, and the seed passes.

**Test.** `PushDeliveryTest.dropsLinesForTheProcessBeforeAReboot`, from that commit.

## 7000327 was a false alarm

On `1a2cae8b`, the clients see this:

| Sent, s | Answered, s | Response |
|---|---|---|
| | 13.619 | The transfer is `crediting`. |
| 13.332 | 13.639 | The operator's freeze has the account's version 4. |
| 13.137 | 13.640 | The operator's reopening has version 5. |
| | 13.887 | The transfer waits for its credit approval. |

A freeze does not end a crediting saga, so this is allowed. The checker accepted it only if a response had shown `crediting` before the freeze was sent, although a freeze takes effect at any time until its answer.

**Fix.** `AccountRuleChecker`, and `AccountRuleCheck` of `verify`, which had the same bound, now accept such a response until the freeze's answer. With only that change, the seed passes on `1a2cae8b`.

**Cost.** The checks no longer report a saga that a freeze should have ended, if it shows as `crediting` before that freeze is answered and the account is then reopened. Clients cannot tell that from a correct run. Every history that the tests rejected is still rejected.

**What remains.** A correct run is still reported if no response shows `crediting` by then. Accepting that too would hide a freeze that ends no approval, whenever a reopening follows. No such run has been seen.

**Tests.** `AccountRuleCheckerTest.permitsCreditApprovalOfASagaThatWasCreditingBeforeTheFreezeWasAnswered` and a case of `PaymentRuleChecksTest.permitsCreditApprovalThatStartsAfterTheReopening`, which both failed before.
