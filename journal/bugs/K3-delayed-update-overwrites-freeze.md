# K3: An update that is delayed before a node reads it overwrites a later freeze

Admitted in [the journal](../delayed-updates.md). It is open.

## Symptom

A client sends an unfreeze, gets no response, and freezes the account at another site. The unfreeze was held in a proxy, or in the sockets of a
node that was paused for less than 1 s, and is applied after the freeze.

## Cause

An update's deadline starts when a node reads it. Only a pause of 1 s or more marks unread input as stale.

## Why it stays open

No fix is possible for a delay outside the node. Take two runs: in one a proxy holds an unfreeze until after the freeze, and in the other the
client sends the same bytes after the freeze. The cluster receives the same input at the same times, and must apply the second. Only the client can
tell them apart, with `If-Match`, or by repeating the unfreeze with its key until it has a response. Requiring either would break existing programs.

For a short pause, the deadline could start at the earliest possible arrival, and the shard would then refuse the update as
[overtaken](F6-update-applied-after-its-504.md). This was not built. The bound is up to 100 ms early and covers the whole stall, so a client's second update
of one account would get 503 after any garbage collection or class loading that follows its first.

## Tests

`StaleUpdateTest.datesAnUpdateBeforeTheEndOfAShortPause` is expected to fail.
