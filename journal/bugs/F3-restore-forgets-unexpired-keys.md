# F3: A restore forgot unexpired keys

It was found by a model acting as an independent tester. With `history_days` 3, a cut that was four days old was restored without a warning, and
retries of keys that were two hours old at the cut paid again.

## Cause

`RestoredCatalog` omitted whatever the source had deleted since the cut, and only then looked for unexpired keys. `pinObjects` did the same after the verification.

## Fix

It skips the expired keys first, and refuses a backup of which the source has deleted more, both before and after the pin. `archive status` applies the same rule.
`--allow-deleted-keys` restores such a backup with a warning, because it can be the only one.

The cost: if `history_days` is shorter than `backup_days` plus `key_hours`, the oldest cuts need that option. Delaying the source's deletions until no cut needs the
keys would avoid that. It was not built, because `history_days` promises a deletion, and no delay covers a full backup of any age.

## Test

`RestoredHistoryTest.refusesDeletedHistoryWithUnexpiredKeysUnlessAllowed`. Two older tests there restored without a key cutoff after a deletion, which was this bug. They now have a cutoff after the deleted history.
