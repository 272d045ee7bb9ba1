# F918: A signed-off bank cannot pay between its own accounts

Found by a model acting as an independent tester.

**Symptom.** Such a payment ended with `AB08`, although a sign-off is promised to affect none of the bank's own payments.

**Cause.** `ApproveStep` checked only the payee's participant.

**Fix.** From level 6, it declines only if the payer has another participant. A bank that approves its credits is asked, as it is for its debits.
Narrowing the promise was rejected: a bank that sends a payment is not away for that payment.

**Cost.** As for any signed-off payee, a payment across shards is first redirected to `payee_approve`, which takes a further round trip.

**Test.** `DeliveryTest.continuesAPaymentBetweenTheAccountsOfASignedOffBank`.
