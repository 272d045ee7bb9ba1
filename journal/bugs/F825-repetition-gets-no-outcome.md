# F825: A PDNG never got its outcome

It was found by a model acting as an independent tester. A bank sent a pacs.008 with `wait=terminal`, timed out, and repeated it without. It got `PDNG`, and no notice.

## Cause

The first attempt fixed whether the saga notifies its payer.

## Fix

The repetition's worker sends `RequestOutcomeNotice`, which sets that flag or returns the ended transfer. At level 5 it waits for the outcome instead of answering `PDNG`.

## Options and wrong guesses

- Notifying every sender would fill the backlog of a bank that waits for its outcomes and reads no stream.
- The first version stored nothing: the saga table detects changed details by their size, which the flag keeps.

## Test

`sendsTheOutcomeThatOnlyARepetitionHasAskedFor`, in `MessageOutcomeTest` and `IsoIdentityProcessTest`.
