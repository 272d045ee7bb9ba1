# F770: Payments nearly stop once the endpoints' connections run out

Seen once, while [all operations were timed](../operation-times.md). It is open, and its cause is not proven.

With 1,024 banks whose endpoints take 1.2 s, one of two overloads at 60,000/s finished only 405/s. One node had shed its shards, and the other four held about 8,200 endpoint connections each, their limit. Posts to every bank failed with "the lines expired before the request was written", although the posting threads were mostly idle. `ConnectionBudget` is the suspect.

Its waiters are served in order of arrival, also after their lines have expired, and no connection is kept for reuse while one waits. Reading the code did not show how that alone could keep the goodput so low.

## Test

`ApprovalPosterTest.keepsAnIdleConnectionAtTheLimitOfDescriptorsDespiteAnExpiredPost` is expected to fail. It shows one mechanism: at the limit, a post whose lines have already expired closes another bank's idle connection, and opens one that it cannot use.
