# F805: Another bank's refused request let a transaction id pay twice

It was found by a model acting as an independent tester. North paid an id from one account. South sent that id with North's second account as the payer, and got 403. North's duplicate from that account then completed.

## Cause

The replica that admits a transfer sends its claim before the owner authorizes the transfer. South's claim was new, because ids are per bank, and its grant named only the account and the id.

## Fix

From level 6, the fingerprint in a grant includes the participant. At level 5, a replica sends no claim unless its own state shows that the account is the caller's. A node of 0.5.0 in a mixed cluster still sends it.

`ResolveClaim` does not have the mistake: its worker reads the claim under the transfer's own participant, after the authorization.

## Options and wrong guesses

- A column for the participant needs a second message type and a second snapshot format for early grants. The fingerprint needs neither.
- The replica's check alone would do at level 6 too, but a follower that lags behind a new account would delay that account's first payment by 1 s.

## Cost

At level 5, one account lookup per id payment, and that delay. A grant that crosses the finalization matches nothing, so its payment takes 1 s longer.

## Test

`TransactionIdTest.ignoresAnotherBanksClaimForThePayer`, and `TransactionIdUpgradeTest` for level 5 and the finalization.
