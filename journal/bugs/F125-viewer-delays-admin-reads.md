# F125: A viewer's reads get an admin's read refused

A lead from reading the code, confirmed in a test of the gateway only.

## How it showed

An admin's read of several shards started only after all waiting single reads of a viewer. It gets 429 after 10 s of waiting, which C77 excludes for an overload.

## Cause

All operator tokens share one `FanOutQueue`, which served HTTP requests round-robin. A token with many requests got as many turns.

## Fix

The queue serves tokens round-robin, and within a token its HTTP requests. That also holds for the tokens of one bank. The limit on running reads is still shared, so an admin's read waits for one of them to end.

## Test

`FanOutTest.startsTheReadOfAnAdminBeforeTheWaitingRequestsOfAViewer` failed without the fix.
