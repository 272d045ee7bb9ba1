# F13: Colliding metadata keys broke events, exports and approvals

Found by a model acting as an independent tester. After twenty valid transfers with keys such as `invoice-line00019998`, the Java client and the commands could never read past them.
The example endpoint refused every post that had them, which failed third banks' payments.

## Cause

Jackson keeps field names in a symbol table, and throws when too many collide. `EndpointQueue` put the lines of a failed post into the next one, beside new lines.

## Fix

The client and the example endpoint use no symbol table, which costs a string per field name. A bank's own endpoint may refuse a line for other reasons, so after a failure
`EndpointQueue` alternates between new and repeated lines, and halves the posts of the latter until one succeeds. They double again with each success.
A limit per line was rejected: after an outage it would leave a backlog of 65,536 notices in posts of one line.

## Test

`ApiJsonTest`, `ApprovalEndpointTest.answersRequestWhoseMetadataKeysCollideInJacksonsSymbolTable` and `EndpointQueueTest.deliversOtherCallsWhileTheEndpointRefusesEveryPostWithOneCall`.

## Second attempt

A model acting as an independent tester broke the first fix of the queue: valid calls that had shared one post with a refused line waited behind twenty older refused lines, 2 s each, and expired.
Calls with fewer failures now go first, and wait for their own backoff. The cost is up to eight attempts per second and worker at a dead endpoint while new calls arrive.
`EndpointQueueTest.deliversCallsThatShareAPostWithARefusedOneAheadOfOlderRefusedCalls` shows it.

Another such tester showed that this order starved failed calls behind one that never gets a verdict. Every 250 ms, a working endpoint now gets the calls of the next failure count in turn.
`EndpointQueueTest.repeatsAFailedCallWhileAnotherNeverGetsAVerdict` shows it.

## Third attempt

A model acting as an independent tester sent two refused lines per second, and 378 of another bank's 1,500 payments expired. Each failure shrank and paused all repeated posts, so valid lines drained more slowly than they arrived.
A failed post is now split, and both halves are posted at once. After 32 splits without a success, the paced halving takes over.

Smaller posts harm an endpoint that limits its rate of posts: in a model of one post per 100 ms, it got 8,408 of 15,000 lines with the second attempt, and 259 with splitting. Status 429 and 503 and failed connection attempts
therefore only cause the backoff of 0.3.0, and that model gets 14,951. The cost is that an endpoint which answers 503 because of one line stops its own queue, as in 0.3.0.

Tests: `EndpointQueueTest.keepsUpWithValidCallsWhileRefusedOnesKeepArriving` and `keepsUpWithAnEndpointThatLimitsItsRateOfPosts`.

The same tester showed that a new owner posted its inherited requests together with 150 old refused notices, and the requests expired. Inherited notices now count as failed once, and a failed call shares no post with a new one.
`EndpointQueueTest.deliversRequestsBesideInheritedNoticesThatTheEndpointRefuses` shows it.

A further such tester showed that a notice which had failed alone for 5 s then always shared a post with refused ones, because each success of new calls raised the size of the repeated posts.
Such calls now have a size limit of their own. `EndpointQueueTest.deliversACallThatHasFailedAsOftenAsTheRefusedOnesWhileNewCallsSucceed` shows it.

## Slow refusals

A model acting as an independent tester refused five lines after 1.5 s each, and 7 to 24 of another bank's 1,500 payments expired. A post that failed after its repetition was due was never split.
It is now split into 16 parts, because each step takes seconds. The parts count towards the 32 splits without a success. A post of more than 16 lines needs several steps, so refusals that take 5 s can still outlast a timeout of 10 s there.

`EndpointQueueTest.deliversValidCallsInTimeBesideCallsThatAreRefusedSlowly` shows it.

## A limited rate of posts

A model acting as an independent tester refused one line every 2 s at an endpoint that also answers 429 above 10 to 50 posts per second, and 11 to 64% of the valid payments expired. A part that got 429 returned to the queue, where it rejoined the refused line.
It now stays a part, and the parts are then posted one at a time, with the backoff and before other calls. `EndpointQueueTest.deliversValidCallsInTimeBesideRefusedOnesToAnEndpointThatLimitsItsRate` shows it at 10 posts per second.

## What remains

Isolating a refused line takes several posts, and it is then repeated until its deadline. An endpoint that accepts few posts can lack the capacity for that. At 10 posts per second, 67 of 1,125 valid payments still expired on a real cluster, against 123 before; at 50 none did.
`EndpointQueueTest.deliversValidCallsInTimeBesideRefusedOnesToAnEndpointWithAVeryLowRate` is expected to fail.

Repeating the isolated lines only every 2 s after a 429 was tried and dropped. In that test's model, the queue kept up at 6 posts per second and not at 5, with and without the change.
