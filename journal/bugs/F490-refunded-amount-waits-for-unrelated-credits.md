# F490: The read of a refunded transfer waited for unrelated credits

It was found by a model acting as an independent tester. With two nodes per site, three replicas of one shard were paused, and a merchant on another shard paid an account on it.
`GET /v1/transfers/{id}` of an earlier, partly refunded payment to that merchant then got 503 after 6 s, although both of its shards were up. A payment that the merchant had sent earlier was read in 0.2 s.

## Cause

`SettlementDisclosure` held the refund total until all credits of the refunding account had committed. A refund never has an attestation, so its total implies no irrevocable credit.

## Fix

A refund total waits for nothing. If refunds ever get attestations, it must wait for their credits.

## Test

`DisclosureScenarioTest.answersTheRefundedAmountOfAnAccountWithAnUncommittedCredit`.
