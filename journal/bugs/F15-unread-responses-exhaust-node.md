# F15: Unread responses exhausted a node

Found by a model acting as an independent tester. A `metrics` token stopped a node with 16,000 requests whose bodies it did not read. A participant's errors or pages of holds locked out the other banks and the operator.

## Cause

A response was counted only after it was built, and was then never refused. The metrics and the extra routes reserved nothing, errors repeated a field name of any length, and the weight of a hold omitted its key and reference.

## Fix

- `RequestMemory` refuses the response to a read, or a 4xx, if its excess over the reservation does not fit. Such a request had no effect, so the 429 is true.
- The metrics and the extra routes reserve 256 KiB before they start, which bounds the replies under construction.
- Viewers and scrapers have a share apart from the admins'.
- Errors abbreviate a field name at 64 characters, and the weight of a hold counts its escapes, so pages of such holds are shorter.

The results of writes and of batch lines are still never refused, and rely on their estimates.

## Test

`UnreadResponseTest` and `HoldListCallTest.countsTheEscapesOfKeyAndReferenceInTheWeight`.
