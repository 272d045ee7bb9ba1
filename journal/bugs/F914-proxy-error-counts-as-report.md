# F914: A proxy's error in XML counted as a status report

Found by a model acting as an independent tester. `iso20022 send` exited with 0 after a 503, and nothing was paid.

## Cause

The client checked only the content type. A statement was saved for any body with status 200.

## Fix

Both must start with their message's namespace. Anything else is a problem of its status, or a lost response if that is 200, and is retried as such. The status alone cannot decide, because a node rejects a whole message with a pacs.002.

## Test

`IsoRequestTest.repeatsARequestThatAProxyAnswersInXml`.
