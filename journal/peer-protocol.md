# A peer protocol that can evolve, and one stop for old releases

## The problem

0.4.0 had to run beside 0.3.0, whose nodes stop at an unknown message type or health code and accept exactly one protocol version. So new facts went wherever an old node would not look:

- "Forced" was stored in a term's low bits, and a voided incarnation in increments of 2 and 1,024. [F242](bugs/F242-joining-node-supersedes-an-unforced-voter.md),
  [F245](bugs/F245-lost-map-with-clocks-ahead.md) and [F261](bugs/F261-lost-map-before-the-recovered-commit.md) each had a fix that needed a new message, and stayed open.
- Five kinds of messages shared the console and shard lanes, told apart by the worker addresses 0, 3, 4, 5 and 2^31 - 1. An old node took an unknown address for a histogram, so every sender first asked for its peer's level.
- Each fix had two behaviors, before and after the finalization. Six lines of the known issues, and about 25 sentences of the manual, described only the one before.

## Options

| Option | Gain | Cost |
|---|---|---|
| Keep protocol 3, and gate each change by level 5 | No stop | Both write paths and both forced recoveries stay in the code, and every pair of behaviors needs tests. Estimated, not built. |
| One stop now, and another version number without a range | The least work | The next release has the same choice again. 0.2.0 promised upgrades node by node with that design, and 0.3.0 could not keep the promise ([K30](bugs/K30-upgrade-from-0.2.0-needs-a-stop.md)). |
| **One stop now, a negotiated range, and tagged messages off the data path** | No mixed code today, and later additions need no gate | One stop of some seconds, and no rollback except by a restore |

The data path keeps its hand-written columns, where a tag per field would cost bytes and allocations per transfer. It changes through a new protocol version.

## Decisions

- **The handshake still starts with a 32-bit number,** now 4, followed by a Protocol Buffers message with the range. An old acceptor reads that number as a version and answers with its own instruction to stop all nodes.
- **The `feature-level` file is written before the WAL is opened,** not at the activation. The WAL can get new records before any shard activates, and the old release then exits with status 78 instead of misreading them.
  So one node that was upgraded by mistake cannot go back, although its replicas never ran.
- **A snapshot chunk follows its header instead of being a `bytes` field.** Parsing that field would copy up to 4 MiB on the thread that also reads heartbeats.
- **Only stored encodings stay frozen** in the golden files. Reads, responses and consensus messages left `golden/level3`.
- **`ReconciliationGuard` keeps its branch for level 3.** It looked like code for mixed clusters, but an owner builds the guard before it activates level 5, and the state of 0.3.0 can have unreconciled peers then.
- **`retention_hours` is still compared at every start.** "The first node's value wins, once" would be simpler, but a node with a longer period would then lose keys that it had promised to keep. Once the settings cover the value, a start submits nothing.

## The fixtures of level 4

The replay generator of level 3 compiled against 0.4.0 unchanged, but it started generations at any term, which level 4 reads as forced or not. It now selects the term as a recovery does, and delays findings so that aborts are deferred.
Five random seeds never produced `OpenCommittedBranch`, so a scripted step loses the branch of a committed group. With it, the third seed that was tried covered every write, message, state and reason.

## Upgrades from the released binaries

`bin/test-upgrade` passed at 60cb121a, before the archive cases existed, and at 05c71837, after requests became rows and recoveries got an identity. The table has the longest time without a completed transfer in each run,
with five nodes, WAN delays and 200 transfers in flight. Other builds kept the 32-core host at a load average of about 50 to 125, so the differences between the cells mean little.

| From | At 60cb121a | At 05c71837 |
|---|---|---|
| 0.4.0, after one node was upgraded first | 12.6 s | 17.4 s |
| 0.4.0, with all sites and with one away | 6.2, 5.9 s | 8.1, 10.1 s |
| 0.3.0 | 8.7, 7.2 s | 12.4, 5.3 s |
| 0.2.0 | 10.1, 9.6 s | 5.9, 5.7 s |
| 0.1.0 | 7.0, 6.3 s | 6.6, 6.0 s |
| 0.4.0 and 0.3.0 with a continuous backup | | 8.3, 8.8 s |
