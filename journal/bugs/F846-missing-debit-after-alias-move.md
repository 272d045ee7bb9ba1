# F846: The retry of a missing debit paid twice once its payer's alias had moved

It was found by a model acting as an independent tester. After a forced recovery, the retry either paid from the alias's new account or never repaired the debit.

## Cause

The search for an earlier attempt followed the claim only to a stored transfer, not to a missing debit. If the claim was lost too, it found nothing.

## Fix

The worker submits the request, as a retry only, to the account of the missing debit. From level 6 it also finds that account without a claim; see [F922](F922-lookup-of-missing-debit-gets-404.md).

The search runs only if the alias is missing, has changed within `key_hours`, or its new account refuses the request. **A retry later than that after the move still pays from the new account,** as does one whose claim is lost and whose alias was deleted and created again. Closing that needs the search before every payment by `payer_alias`.

## Options and wrong guesses

Following `LOST_HOLDER` alone repaired 5 of the script's 12 payments. The other 7 had lost their claims too.

## Test

`MessageOutcomeTest.repairsAMissingDebitAfterThePayersAliasHasMoved`. `repairsAMissingDebitLongAfterThePayersAliasHasMoved` is expected to fail.
