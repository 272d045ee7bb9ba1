# F11: `cancel` returned true for a chain that then paid

Found by a model acting as an independent tester. It took a `thenCompose` function that returned a future of the caller's own, or a `thenApply` function that waited for a transfer.
A `cancel` that was too late for a hold also let the chain's accept start.

## Cause

A dependent stage asked only the operations that it knew, and took the caller's running code for having no effect. A composed stage was stopped only if the previous one had no effect.

## Fix

`stopAttempts` now tells a cancelled operation, which passes no result on, from one that had already ended. A dependent stage can be cancelled only in the first case, or
through a future of this client that a `thenCompose` function returned. After any `cancel`, no further such function starts; the chain then fails with an unknown outcome.
The cost: `cancel` returns false after a harmless function such as a getter has run, because the client cannot know that it is harmless.

## Test

The two `cancelReturnsFalseWhile` tests of `CancellationTest`, and `lateCancellationPreventsTheNextOperationOfTheChain`.

## Second attempt

A model acting as an independent tester showed that the cancellation itself started the fallback payment of an `exceptionally` stage in the middle of a chain. Such stages are now cancelled first.
`CancellationTest.cancellationStartsNoFallbackOfTheChainButRunsItsObserver` shows it.

## Third attempt

`cancel` still returned true while a function paid, if a timeout of an intermediate stage or the other stage of `applyToEither` had started that function. The operation was then unfinished, which was taken to mean that no function runs.
`StageGuard` now lets either such a completion or the cancellation happen, never both. `CancellationTest.cancelReturnsFalseWhileAFunctionRunsThatTheOperationDidNotStart` shows five cases.
