# F180: Two concurrent cancellations started a fallback

A model acting as an independent tester suspected it, and a test confirmed it. The function of `exceptionally` or `handle` ran, and could pay, although the first `cancel` had already decided to return true.

## Cause

A cancellation first stops the attempts and then completes the stages. A second one between these phases, of the same or an earlier stage, failed the operation's future while the fallback's stage was still open.

## Fix

`RecoveryWork` wraps the function, which checks under the lock of the first phase that no cancellation has succeeded. Keeping the flag set would not cover the cancellation of an earlier stage.
In this race, `cancel` can return false although nothing was sent.

## Test

`CancellationTest.concurrentCancellationStartsNoFallback`.
