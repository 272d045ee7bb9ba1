# A forced recovery has an identity

## Problem

Until 0.4.0, the nodes that a forced recovery omitted were readmitted with their data. Every counter that they could bring back therefore had to be outranked by a value that no survivor had seen, and each
guessed that value from the wall clock: the term ([F238](bugs/F238-forced-generation-below-a-missed-one.md), [F239](bugs/F239-forced-generation-while-terms-are-ahead.md)), the incarnations
([F241](bugs/F241-returning-node-spreads-abandoned-incarnations.md), [F242](bugs/F242-joining-node-supersedes-an-unforced-voter.md)) and the map's version ([F244](bugs/F244-absent-node-reverts-cluster-map.md),
[F245](bugs/F245-lost-map-with-clocks-ahead.md), [F260](bugs/F260-lost-map-removes-recovered-replicas.md), [F261](bugs/F261-lost-map-before-the-recovered-commit.md)). Four testers in a row, all models, each found
another such counter or window. The fixes did not converge, because the list of things that a returning node can say is the whole peer protocol.

## Design

A recovery draws a random id, and the transport delivers no replica's frame between different ids. [Consensus](../docs/internals/consensus.md#forced-recovery) has the steps. The argument:

- State enters a recovery only through its participants, and they have left the old id before any log is read. Each replica waits for all of them, so it sees every log, term and incarnation that exists under the new id.
  From there on, Raft's own argument applies.
- Any other node enters only empty, which is an ordinary lost disk. It does so only after every shard has committed on three sites, so its data is never moved while it could be the better copy.
- Maps are stored per id, so versions of different ids are never compared.

No step compares with anything that only an absent node knows. The clock still selects the generation, for one purpose: banks have seen the lost epochs and transfer ids.

## Options

These were compared by counterexample. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who plans | The node that receives the request | The command line. The released HTTP route would have no meaning, and the simulator could not run the logic. |
| When the nodes stop serving | At their restart with the plan | Before the plan, which then names each shard's source. That needs a durable stopped state, and a way out of it when the coordinator dies. Reading the logs after the restart needs neither. |
| How an id changes | A restart inside the process | In place. Tokens, settings, cursors and sessions are cached in many components, and a forgotten cache is the same kind of bug again. |
| What crosses ids | The recovery's own frames, and queries for operator tokens | Nothing, with the id in the handshake's fingerprint. A returning node could then not learn that it is an ancestor. With two of three participants restarted, no node would have the majority that verifies the token of a repetition. |
| Who accepts a plan | A participant that answered its coordinator in the last 30 s | Any listed participant, at any time. A coordinator that stored its plan and died could return a week later, and replace a cluster that had resumed by itself. |
| How it resumes | A repetition makes a child plan, or waits if nothing is blocked | The same plan. It cannot finish if a participant is gone for good, so a second mechanism would be needed anyway. |
| Where the id is stored | Two copies of a file, and the WAL | Only the WAL, which is read after the transport and the map need the id. The WAL's copy detects the loss of both files. |
| Incarnations | Kept | Reset. No stale one can arrive, and the participants merge theirs. |
| Setting data aside | Renaming the WAL and each shard | One subdirectory. The storage interface, and its model of a power loss, rename only within a directory. |

Two facts got fields of their own. "Forced" is the payload of the generation's first entry instead of the term's low bits, which 64 failed elections could flip. A voided incarnation names the one that it resumes,
instead of being that one plus 2 or 1,024. By the code, the old form also took a node's own two later recoveries for a resumption, which would have hidden the rollback of its disk; `IncarnationsTest` has that case.

## Wrong guesses

- With the low bits gone, the forced term was first the plain `max(term + 20,000, clock)`. `GenerationOrderTest` failed at once: while terms are ahead of the clock, a missed generation has exactly that term. The low bits had
  kept the two apart by accident. Raft does not care, because the ids differ, but epochs would repeat. The term now adds 5,000, and up to 1,000 from the id.
- The deferred audit record of `force_recovery` lived in the gateway, which the restart discards. It now waits in `NodeSupervisor`.
- The permission to recover from the participants alone must end. Otherwise a participant that returns from an early copy of its disk could finish beside two lagging peers, and forget a later commit.
  `GenerationTest.endsThePlannedQuorumWithTheStartOfTheGeneration` covers it.

## Cost

- Every node that answers restarts, and every shard needs three sites. Before, shards that were not blocked kept serving, and one shard could be forced while another was unreachable.
- Every shard starts a generation, so the audit lists an interval for each, also where nothing was lost.
- Every omitted node copies all its shards again and raises the alert, even if the cluster has all its entries.
- No write is admitted until a shard has reconciled with all others. That gives up the fix of [F85](bugs/F85-unreconciled-peer-delays-timers.md) if a shard fails within those seconds, and a reconciliation that
  [needs the archive](bugs/F74-reconciliation-needs-the-archive.md) now stops its shards while the archive is down.

## What remains

- Three omitted nodes that no recovered node reaches still serve ([F263](bugs/F263-lost-nodes-serve-the-abandoned-generation.md)).
- If most clocks were ahead in the lost writes, the new epochs, transfer ids and settings version can be below the lost ones. A participant that has cached operator tokens of such a version keeps them until the version passes it.
  That is from reading the code, and was not run.
- A plan that only its coordinator stored leaves that node pending, while the others may resume without it. It needs a repetition or an empty disk.

## Checks

`RecoveryIdentityScenarioTest` scripts each interruption on the production logic. The author ran everything below; no independent tester has tried the design yet.

| Run | Result |
|---|---|
| Simulator, 1,020 new seeds from 9100000, 9200000 and 9300000, at three stages of the work | 591 requests to force, 2,005 restarts with a plan and 695 empty returns, without a violation in that phase. Seed 9300402 failed before it, in the check of a notice's lease, by a [bug of the relays](bugs/T15-two-failed-seeds.md). |
| Processes with TLS: a paused and a killed node are omitted, the coordinator and the command are killed after the plan, the command is repeated, both nodes return, and a second recovery follows | Every node had the expected balances. The commands that finished a recovery took 16 and 20 s on a loaded host, of which 5 s are the silence. |
| The same with a participant that reboots after the plan | The first command finished by itself. One earlier run failed in the second recovery, while an unrelated bug kept closing the peer connections. It showed that the command reported nothing blocked within 5 s of a node's start, so the command now waits. |
| The heap after two restarts in one process | One `Node`, and no more threads than before. Descriptors went from 157 to 158. |
| 0.4.0 forces a recovery, loses another disk and is upgraded while blocked; this release forces again; the nodes that missed both return | Every node had the expected balances. |
| `verify --faults forced_recovery`, two nodes per site, 70 s, two recoveries | Every check passed. |
| The five testers' scripts for F16, F22, F23, F24 and F25 | All pass. The lost transfers of F22's script are now in the set-aside WAL. |
