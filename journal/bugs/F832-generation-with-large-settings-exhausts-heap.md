# F832: A generation with large settings ends the nodes

Found by a model acting as an independent tester.

## Symptom

With 1,500 banks of 100 id ranges, 60 shards and 512 MiB of heap, a generation ended the nodes with `OutOfMemoryError`, also after their restart.

## Cause

The report blamed the reconciliation, but no channel had lost a message. The jump of the settings version, which follows every generation, sends the whole settings of 1.4 MB to each shard in one entry.
A heap dump of 0.5.0 had these copies:

| Holder | MB |
|---|---|
| The control shard's outboxes | 171 |
| Frames | over 40 |
| The reused buffers of each owner's `EntryBuilder` | 45, and growing |
| Log entries and the WAL | 30 |

After a loss, each shard also sends its settings to the control shard, and gets them back.

## Fix

None of these changes what apply computes or any encoding, so they work at level 5:

- `MessageQueue` keeps a payload from 64 KiB in one array for all destinations and snapshots (`LargePayloads`).
- A source has at most 4 MiB of such messages uncommitted (`LargeMessageWindow`). The others wait in the outbox, and their destinations fetch them after a probe.
- `EntryBuilder` and the links release their buffers after a large message.
- The control shard asks for 4 MiB of descriptions at a time (`ReconciliationDriver`).
- A broadcast is encoded once, equal bytes are decoded once, and the decoder builds its indexes at once.

From level 6, the jump is a message of a few bytes (`SettingsVersionJump`) if every shard has confirmed the current settings.

| Option | Result |
|---|---|
| Only a smaller message at a new level | A halted cluster cannot finalize |
| Omit the settings from findings that would change nothing | Not built. It would save 84 MB of the control shard's log after a loss. |
| Each large message exactly once | A wrong guess. A waiting message is overdue, so other sites relay copies: 94 MB for 62 MB in `LargeMessageTest`. |

The changes were measured together, on a host with a load of 60 to 90 on 32 cores:

| Case, at level 5 | Result |
|---|---|
| Data on which 0.5.0 had halted, four sites | Audit and a settings write after 25 s, with the stored balance. No full collection; at most 401 MB after a collection. |
| A forced recovery with three empty disks, in which all shards lose a change. It preceded the faster decoder. | 100 s, mostly for installing snapshots. No node exited, but one had four full collections. |
| The same with the faster decoder, twice | 60 and 54 s. At most one full collection per node; in the second run it left 226 MB, of which 72 MB were log entries. |

Cost: a shard gets large settings later than before, so a settings write after a generation waits longer.

The settings still have no size limit, and the state limit does not count their one copy.

## Tests

`LargeMessageTest`. Its tests of the copies and of the pacing failed before the fix. The limit on descriptions has no test of its own. `SettingsVersionJumpTest` covers the message of level 6.
