# F222: A partly captured hold showed the fee of its full amount

Suspected by a model acting as an independent tester.

**How it showed.** With a fee of 2 plus 10%, a hold of 900 was accepted for 30. While it was `crediting`, it showed `captured_amount` 30 with `fee` 92, although the payer paid 5.

**Cause.** The saga stores the fee that is reserved, and only its last step replaces that with the charged one.

**Fix.** A response computes the fee of a `crediting` hold from its captured amount. No stored state changes, so this needs no feature level. The account's `held` has the whole reservation until the hold ends.

**Test.** `HoldTest.reportsTheFeeOfTheCapturedAmountWhileCrediting`.
