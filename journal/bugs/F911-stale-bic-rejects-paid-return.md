# F911: A node without a quorum answered `RJCT` for a paid return

It was found by a model acting as an independent tester. A bank got its BIC while a site was partitioned. At that site, its pacs.008 got 403, and a message about its payment `AG09`.

## Cause

The gateway reads the settings again if a message has an unknown BIC, but went on with the old ones if that read failed.

## Fix

The message gets the read's problem, such as 503, and no transaction runs. Answering only the transactions with that BIC was rejected, because the others need the same quorum. It matters more at level 6, where the wrong rejection would be stored.

## Test

`IsoEndpointTest.answersWithATemporaryErrorIfItCannotConfirmThatABicIsUnknown`.
