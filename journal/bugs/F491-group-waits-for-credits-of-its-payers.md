# F491: A group waited for the earlier credits of its payers

It was found by a model acting as an independent tester, in the setup of [F490](F490-refunded-amount-waits-for-unrelated-credits.md). A new group of the merchant, with all accounts on available shards, got 503 after 11 s.
The merchant's plain transfers to those shards completed in 0.2 s, and a group of other payers in 0.6 s. Without a fault, each group of an account that pays continuously waited for one more commit.

## Cause

`GroupCall` needs the currency and the participant of each payer, and read them with `GetAccount`. That result has the balance, so it waits until the account's credits have committed.

## Fix

It reads `GetAccountProfile`, whose result has only those two fields and waits for nothing.

## Test

`DisclosureScenarioTest.answersTheProfileOfAnAccountWithAnUncommittedCredit` covers the read. That `GroupCall` uses it was checked only on real processes.
