# F984: A paid pacs.008 got a notice with `RJCT`

It was found by a model acting as an independent tester. The debtor's IBAN was deleted and created for another account. A copy then got `ACSC` in its response, and `RJCT AM05` on the stream.

## Cause

The copy started a saga on the new account, which ended as a duplicate. Its shard sent the notice, and only the request's worker knew that it was a copy.

## Fix

From level 6, a saga that ends as a duplicate or without its claim sends no such notice. Its request is never answered with `PDNG` and a `ClrSysRef` before the claim, so the sender gets the outcome in a response.
A bank that reads only its stream misses these rejections, as it already missed those that start no saga.

| Option, rejected by reasoning | Why not |
|---|---|
| Treat a new alias as recently moved | It adds two reads to each payment from a new alias, and a lagging replica still lets the duplicate start. |
| The worker requests the notice afterwards | The saga has ended by then, so apply would have to read the history. |

At level 5 the notice remains, because apply must equal that of release 0.5.0.

## Tests

`MessageOutcomeTest.notifiesOnlyOfTheOriginalIfThePayersAliasIsCreatedAgain`. `notifiesOfAPaymentThatLacksFunds` shows that an ordinary decline keeps its notice.
