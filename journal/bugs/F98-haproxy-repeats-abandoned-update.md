# F98: HAProxy repeats an abandoned unfreeze, which undoes a later freeze

A model acting as an independent tester suspected it, and a developer reproduced it.

## Symptom

With `deploy/haproxy.cfg`, a client sent a keyed unfreeze while the nearest site was paused, and closed its connection after 0.3 s. It then froze the account at another site, and got 200. In 3 of 3 cases the account ended open.

## Cause

HAProxy repeats a keyed request every 1.1 s, and by default ignores that its client has closed the connection. The repetition reached a working site as a new request, with a new deadline and an unused key.

## Fix

The configuration has `option abortonclose`. The account then stayed frozen in 3 of 3 cases. A client that stops waiting but keeps its connection open is the remainder of [K3](K3-delayed-update-overwrites-freeze.md).

Cost: a client that shuts down its sending side before the response can lose that response. Operators must add the line to their copies of the file.

## Test

`HaproxyConfigTest.doesNotRepeatARequestWhoseClientHasLeft`.

## Second attempt

A model acting as an independent tester showed that the backend of batches lacked the option, and still delivered an abandoned unfreeze in 5 of 5 cases. The option is now in `defaults`.
HAProxy 2.6 also misses the close if the body arrives after its first connection attempt, so it now waits for every body below 8 KiB. A larger or streamed batch is K3's delay outside the node.
`HaproxyConfigTest.doesNotDeliverABatchWhoseClientHasLeft` shows it.
