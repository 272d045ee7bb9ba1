# F976: A few refused notices throttled all others

It was found by a model acting as an independent tester, in the fix of F803. After an outage, an endpoint answered 400 to each post with one bad line in 100. Of 19,800 valid notices, 6,258 arrived in 40 s, whereas
0.5.0 delivered all in 10 s.

## Cause

A refused page counted as a failure of the endpoint, so the backlog waited for up to 2 s after nearly every page, although the page's split posts had delivered its valid lines at once.

## Fix

An answer to a split post ends the backlog's backoff. Counting every refusal as an answer was rejected: an endpoint that refuses everything would get pages without a pause, and the quick refusals would grow them.

The case of F13 with 4 posts per second now passes too, so it joined the passing cases, and the expected failure has 3 per second.

## Test

`EndpointQueueTest.pausesNoBacklogForRefusedNoticesWhileTheEndpointTakesTheOthers`.
