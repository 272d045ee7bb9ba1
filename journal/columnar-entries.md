# Columnar entries and one row layout

## Problem

On e83cf72, one run of `peak` at 250,000/s with 40 M accounts had a p99 of 579 ms and used 109 us of CPU per saga. At 200,000/s the
cores went to workers 11.2, peer I/O 3.0, API 2.4, storage writes 2.2, the generator 2.0, the C2 compiler 1.5, the proxy 1.3, the WAL 1.1
and consensus 1.1. Applying entries was 31% of a node's samples, with no dominant method.

## Options

The sizes are calculated from field widths, per transfer of `peak`. None is measured.

| Entry format | Bytes | Decision |
|---|---|---|
| Shorter varint records | 92 | Too little gain on the present 107 |
| Differences from the previous row | 78 | Fields below a byte still take one |
| Bit-packed columns with exceptions | 60 | Chosen. Without exceptions, one huge declined amount would widen its whole column. |

A saga is copied in and out of its row whole. A view into the table was rejected because a finished saga is read after its slot is freed.
Slots are still reused last in, first out, because level 2 logs name them. The in-flight key index is derived from the rows and applies its
changes in batches. The active list is a ring, so a removal touches no other row. Followers still allocate a few small objects per command.

It did not lower the CPU time per saga; [the next entry](apply-misses.md) has the measurement. Bytes written fell from 328 to about 265 B.

## What went wrong

- The first step was taken to be the first recorded stamp. A retry of a resolved loss records an older credit first, so its deadline was
  stored wrongly and the next retry was refused. `LossTest` found it.
- `BandwidthScenarioTest` failed, also without this change; before the health changes it passed for only 2 of 8 seeds. Queued writes timed out after 8 s and were
  sent again. A timeout of 25 s passed 8 of 8, but would delay every real failure. The timer now restarts while earlier writes are applied.
  Only the test's own seed was run with that rule.
- The simulator counted a lost credit only when the audit listed it, which no longer happened in 200 seeds once credits were repeated.
  It now counts repeated credits too.
  An independent check found that weaker, so `ForcedRecoveryScenarioTest` now scripts a credit that cannot be repeated.
