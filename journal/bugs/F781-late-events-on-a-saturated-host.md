# F781: A resumed event stream is over 9 s late on a saturated host

It was found by a model acting as an independent tester. Beside `peak` at 300,000/s, [under faults](../promise-check-5.md#runs-with-the-recorder), small banks resumed their event streams at random nodes.
In two runs, 10 of 36 and 9 of 35 streams that stayed open for 14 s or more had no cursor for a transfer that had ended 9 s earlier, and no error line. No event was lost or repeated.

Four of those were examined. Three were at nodes that no fault affected directly, and one at a node that was catching up. Two runs of `scheme` at 40,000/s had none.

## Cause

Unknown. A resumed stream is a replay, which scans the other banks' transfers with at most 30% of one thread, and may not catch up at that rate. Lagging replicas, which the manual allows to deliver late, could explain it too.
No run at that rate was without faults.

## Test

None. Both suspects depend on real CPU time, which the simulator does not model, and a test of a guessed mechanism would not show this bug. It needs a saturated 32-core host.
