# K3: An update that is delayed before a node reads it overwrites a later freeze

Admitted in [the journal](../delayed-updates.md). **Fixed for a pause of the node, and [for the Java client and the commands](F819-if-match-is-ignored.md). Given up for an update without `If-Match` that is delayed outside the node.**

## Symptom

A client sends an unfreeze, gets no response, and freezes the account at another site. The unfreeze was held in a proxy, or in the sockets of a
node that was paused for less than 1 s, and is applied after the freeze.

## Cause

An update's deadline starts when a node reads it. Only a pause of 1 s or more marked unread input as stale.

## Fix

From feature level 4, an update that has waited through a stall of 150 ms or more carries `waitMillis`, the time since its socket was last known to be empty. So it arrived between two known times. The shard refuses it as
[overtaken](F6-update-applied-after-its-504.md) by the earlier one, and once it is applied, protects it by the later one. An update that waited through a stall is thus never applied after one that a node read over 250 ms after its arrival, by log time.

Moving the deadline itself was rejected: a freeze that had waited would count as older than it is, and would no longer keep out a delayed unfreeze.

The bound of a socket needs two ticks to pass a stall, so a client's next update would have got 503. `InterruptionMonitor` now runs those ticks at once.

Cost: of two updates of one account that wait through the same stall of over about 200 ms, as in one batch, the second gets 503. An update that waited gets 409 from a shard that is still activating level 4.

An update of a pipelined HTTP/1.1 connection always carries its wait, and gets 503 after 4 s. A model acting as an independent reviewer proposed this: a node cannot see that a client has left while further
requests precede the end of its input. The cost is that a pipeline with several updates of one account, or a backlog of over 4 s, gets 503 for some.

Models acting as independent testers found two more ways around it:

- A pause filled the receive window, and the rest of the input waited in the sender's kernel. It arrived after the node had emptied its socket, so a 10 s old unfreeze counted as new. A connection that received 16 KiB during
  an interruption now stays stale for 5 s after it, at the cost of 503 for its updates in that time. `StaleUpdateTest.refusesAnUpdateThatFollowsALargeBacklogOfAPause` shows it.
- A shard forgot a freeze at the freeze's deadline, but an unfreeze that had waited has a later one. It now remembers an update 4 s longer. `OvertakenUpdateTest.refusesAnUpdateThatWaitedAfterTheDeadlineOfTheOneThatOvertookIt` shows it.

Another such tester found two faults in the rule for pipelines:

- All requests of a steady pipeline were dated at its start, so 6 to 14% of its freezes got a needless 503. Each buffer now has its own time. `StaleUpdateTest.datesEachUpdateOfASteadyPipelineFromItsOwnArrival` shows it.
- A long pipeline fills the window without a pause, and its unfreeze again counted as new. After a burst of 16 KiB, a pipelined connection now keeps its time until it has been idle for 1 s, so its updates get 503 from 4 s on.
  `StaleUpdateTest.datesAnUpdateFromTheStartOfALargePipeline` shows it.

## What remains

No fix is possible for a delay outside the node. Take two runs: in one a proxy holds an unfreeze until after the freeze, and in the other the
client sends the same bytes after the freeze. The cluster receives the same input at the same times, and must apply the second. Only the client can
tell them apart, with `If-Match`, or by repeating the unfreeze with its key until it has a response. Requiring either would break existing programs.

Updates within 250 ms of each other, or 400 ms without a detected stall, count as concurrent. Input that waits in the sender's kernel during a pause of less than 1 s counts as delayed outside the node. A line of a slowed batch counts from when it is read, because lines run in no defined order.

## Tests

In `StaleUpdateTest`, `datesAnUpdateBeforeTheEndOfAShortPause`, `datesAPipelinedUpdateFromItsArrival` and `refusesAPipelinedUpdateThatWaitedBeyondItsTimeout`, and in `OvertakenUpdateTest`, `refusesAnUpdateThatWaitedForAStalledNodeWhileAnotherWasApplied` and `protectsAnUpdateThatWaitedFromTheTimeAtWhichItWasRead`.
For the remainder, `DelayedUpdateTest.keepsAFreezeAfterADelayedUnfreeze` is expected to fail: a proxy holds an abandoned unfreeze for 1 s beyond a freeze at another site. It cannot pass
while an update without `If-Match` may reopen an account. The same case passes with that header.
