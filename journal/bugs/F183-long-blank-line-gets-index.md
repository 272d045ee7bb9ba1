# F183: A long blank line of a batch got an index

A model acting as an independent tester suspected it, and a test confirmed it. A blank line above 16 KiB got 413, which shifted the `index` of every later result.

## Cause

`LineSplitter` did not look at the bytes of a line that it skipped.

## Fix

It tracks whether the line is blank.

## Test

`BatchTest.givesNoIndexToALongBlankLine`.
