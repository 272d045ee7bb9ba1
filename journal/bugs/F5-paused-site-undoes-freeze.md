# F5: A paused site undoes later freezes

Found by a model acting as an independent tester.

## Symptom

3,000 connections sent unfreezes to a paused site, half of them opened during the pause. The client gave up after 5 s and froze the
accounts at another site. When the site resumed, 22 to 50 of 100 accounts reopened. An [earlier fix](../delayed-updates.md) was meant to prevent this.

## Cause

`ArrivalTracker` took a poll that accepted fewer than 16 connections for proof of an empty accept queue. With epoll, Netty accepts one
connection per poll, because it compares the new descriptor with the number of bytes that it meant to read. So 100 ms after the pause the
queue counted as empty, and the connections still in it as new. The tests ran on NIO, which does accept 16, and drained their queue at once.

Three more inferences of the same kind were unsound:

- A failed accept, as for lack of descriptors, also ends a poll early.
- A socket without an event for two ticks counted as empty, but a poll reports at most 1,024 sockets with NIO, and at first 4,096 with epoll.
- A connection that waited for a stalled listener counted as new if its own event loop had not stalled.

## Fix

The listener accepts until the kernel has no connection or 16 are accepted, and a failed accept shows nothing. A socket without an event
counts as empty only for a tick in which at most 512 sockets were read, so that no poll can have been full. The listener marks the
connections that waited through its own interruption.

The limit of 512 is the one remaining estimate: it leaves half of a poll to sockets that are only writable, which the tracker cannot see.

Cost: after a pause, updates get 503 until the backlog has drained. While an event loop reads more than 512 sockets in every tick after a
pause, the first update on a connection that has been idle since then gets 503.

## Tests

`StaleUpdateTest.refusesStaleUpdatesWhileTheAcceptQueueDrainsSlowly`, `StaleUpdateTest.refusesUpdatesThatWaitedForAStalledListener` and `ArrivalTrackerTest`.
