# F184: Valid RFC 3339 times were refused

A model acting as an independent tester suspected it, and a test confirmed it. A `from` or `to` with a leap second or more than nine fraction digits got 400.

## Cause

`OffsetDateTime.parse` accepts neither. The command line used it too.

## Fix

`Rfc3339` maps both to a time that compares alike with every whole millisecond.

## Test

`HistoryRoutesTest.parsesLeapSecondsAndLongFractions`.
