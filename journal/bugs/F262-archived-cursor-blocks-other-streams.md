# F262: One bank's archived cursors delay the other banks' event streams

Found by a model acting as an independent tester.

## How it showed

The archive did not answer, and one bank resumed six streams at archived cursors. Another bank's stream with `cursor=now` opened after 59 s, and the operator's statement of a new account took as long.

## Cause

A shard runs one read of history per participant at a time. `EventStreamOpener` sent every bank's reads of its start and end positions as the operator, so they shared one queue.

## Fix

It sends them as the stream's caller, as the stream's later reads already were.

## Test

`EventStreamTest.opensAStreamWithTheReadsOfItsOwnParticipant`.
