# F167: A damaged segment that was replaced blocked the key rotation

Found by a model acting as an independent tester. One bit of an unreleased segment changed, and the nodes uploaded it again. Every later `archive reencrypt` exited with 1, so the old key could not be retired.

## Cause

The replacement has another name, and the damaged object stays until it expires. The command failed on every object that it could not read.

## Fix

It skips an unreadable segment if a later catalog version has uploaded a segment that starts no later, which happens only after a discard. The check of former archives skips such segments too. That costs one listing for each.

Any other damaged object still fails the command, because its intact blocks can be the only copy, and need the old key.

## Test

`ArchiveReencryptionTest`.
