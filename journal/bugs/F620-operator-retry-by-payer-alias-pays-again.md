# F620: The operator's retry by `payer_alias` could pay again

A model acting as an independent tester confirmed it on ten nodes. The operator paid by `payer_alias`, moved that alias to another bank and repeated the request, which debited that bank's account too. Without the move it got the original.

## Cause

Transaction ids are per bank. For the operator, `AliasResolution` took the bank from the alias, which can change between two attempts.

## Fix

The caller fixes the bank. The operator's `payer_alias` therefore names only accounts without a participant, and any other gets 404 with that cause.

## Test

`AliasApiTest.paysTheOperatorsRetryOnceAfterThePayersAliasHasMovedToAParticipant`.
