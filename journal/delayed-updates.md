# Delayed updates

## Problem

Unfreezes were sent to a paused site and repeated at another, and the accounts were frozen 5 s later. When the first site resumed, it read
the unfreezes from its sockets, and in 4 of 8 runs the accounts reopened and paid. For the same reason clients could not fail over with an update.

## The deadline

`FencedWrite` wraps an update with a deadline in log time and an optional key, so the five operations keep their released bytes. The 4 s
are chosen, not measured: longer than a takeover, and shorter than the 5 s above. A deadline alone does not fix the fault, because a resumed
gateway gives old input a new deadline.

## Recognizing old input

| Option | Assessment |
|---|---|
| Refuse updates for a fixed time after a pause | Misses input that back pressure holds for longer, and refuses new requests meanwhile. |
| Close all connections after a pause | Turns the outcome of every transfer in progress unknown, and misses the accept queue. |
| Bound each input's arrival by the last time its kernel queue was empty (chosen) | One timer of 50 ms per event loop. Also refuses new updates for about 100 ms after a pause. |

A stall below 1 s does not count as a pause, because a busy machine has such stalls. They have [a rule of their own](bugs/K3-delayed-update-overwrites-freeze.md).

The first version counted the start of an event loop as an interruption. A connection inherits its bound from the loop that accepted it,
which can have started earlier, so a new gateway refused its first updates.

## Where keys live

| Option | Assessment |
|---|---|
| A table on the heap | Updating 40 M accounts would hold an estimated 2 GB for a day. |
| The last key in the account row | Enlarges the hot row, and forgets the unfreeze as soon as the freeze applies. |
| An indexed history record (chosen) | Uses the owner's key lookup, `key_hours` and backups as they are. A participant's keyed update is refused when its share of the disk is full, unless it [restricts the account](account-controls.md#a-full-disk-share). |

A retry answers with the present state, as that of a transfer does, so no response is stored.
