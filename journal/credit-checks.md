# Checking irrevocable credits

## Problem

With an attestation, the payer's shard settles before the payee's has credited. A model check covered 16 rules of that design, but no forced recovery,
suspension, group, fee or real code. The simulator and `verify` assumed the old order in three ways:

| Assumption | Why it no longer held | Replacement |
|---|---|---|
| Only a view of the *transfer* had to imply its credit. | A settle entry came after the credit, so the payer's account could not reveal it early. Now every route must wait. | Each view of an account implies the credit of all its earlier settlements: reads, updates, lists, entries, exports and cuts. So do events and notices. |
| A cut had no settlement without its credit. | The credit can be in transit. | The simulator requires exactly those credits in the payee's balance. `verify` has no sequences in a cut, so it accepts later credits, but only those that every later read has. |
| A credit whose entry and step had different times was a repeated one. | They now always differ, so the coverage count could not fail. | The entry must be later than a response that showed the completion. |

The checks of `bench` compare only final states and the payer's step times, and needed no change.

## Decisions

- **Check declines as reads.** `insufficient_funds` must be explained by an entry that is at least as new as everything revealed before the request. A ring
  of empty accounts passes one amount on, so each of its transfers depends on the previous credit.
- **Locate each credit between two reads**, the last that lacks it and the first response that implies it, and compare that interval with the closures, suspensions and credit approvals.
  The old interval, from the request to its outcome, nearly always overlapped the restriction and so permitted anything.
- **Use the account's version for closures.** Two views with one version, or the reopening's response, show exactly which entries were written while it was closed.
- **Give `verify`'s races their own accounts and event.** Suspending one of its two banks would have given every other outcome a possible cause. A round pays distinct powers of two,
  so one balance shows which credits preceded the acknowledgement.
- **Probe closed and lost accounts after a forced recovery.** The history check cannot run there, because entries are lost.
- **Compare with level 4 in the engine**, where both sides can get exactly the same operations. 60 seeds of 300 operations agree. The first version found one difference, which level 4 also has with and
  without a hint: a saga that starts with a lookup asks the payee's bank before it learns that the payee has been closed meanwhile.

On the old protocol, the new checks failed in two ways, both intended behavior: a fee sweep credits an account that was closed after its check, and the removal of a URL discards its notices.
With the first slice of the new protocol, before barriers and held results, 30 of 30 seeds failed.

## Mutations

Each rule was removed alone in a copy of the sources, and seeds were run from 1 until one failed. The table has that seed. With the first workload, 11 of the 36 mutations passed 40 seeds:
a credit was seldom in transit for longer than a read or a barrier takes. The second column is for a workload that stalls the payer's channel during races. The third also aims settings changes at such stalls,
lengthens the time whose entries a forced recovery loses, and was run only for four mutations.

| Removed | First | Stalls | Final | Failing check |
|---|---|---|---|---|
| **The model's rules** | | | | |
| A fenced account is not attested | 2 | | | `P3`: a completed transfer lacks its credit |
| The barrier number is validated | 1 | | | The probe pays a closed account |
| It is validated again after a verdict or an accept | 5 | | | `P3` |
| Barriers survive a change of the owner | 9 | | | `P3` |
| A closure sends a barrier | 1 | | | The probe |
| It waits for all replies, not one | None | 1 | | `P3` |
| A reply follows the credits (a reply to the next barrier was sent before each credit) | None | 13 | | `P3` |
| A reopened account needs a new barrier | 2 | | | A closed payee is confirmed |
| A fenced account takes credits | 2 | | | `P3` |
| The response waits for the credit | 1 | | | The probe reads the payee |
| Only a committed credit counts | 3 | | | `P6` |
| A read of the transfer waits | None | 2 | | `P6` |
| A read of the payer waits | 11 | | | `P6` |
| A confirmed read has a barrier | 1 | | | `P6` |
| A cut counts credits in transit | 1 | | | `P5` |
| **Other routes that wait** | | | | |
| An update of the payer | 4 | | | `P6` |
| The list of accounts | 7 | | | `P6` |
| Entries | None | 15 | | `P6` |
| A multi-account read | 4 | | | `P6` |
| Events | 11 | | | `P6` |
| Notices | 1 | | | `P6` |
| Exported transfers and entries | 37 | 2 | | `P6` |
| Exported balances | None | 5 | | `P6` |
| Positions, accrued fees and audits | None | 68 | | `P5`: a position counts a credit that a later read lacks |
| Any route after a restart from a checkpoint | None | 170 | | `P6` |
| **Beyond the model** | | | | |
| A closure waits for any reply | 1 | | | `P3` |
| A hold on the payee's own shard obeys barriers | 11 | | | A closed payee is confirmed |
| An audit counts credits in transit | 1 | | | `P5` |
| The currency is validated | 1 | | | `P3` |
| The generation is validated | 10 | | | The probe pays a lost account |
| A suspension is validated at all; again after a verdict | 2; 2 | | | Credited while suspended |
| A suspension waits for the credits in transit | None | 99 | 81 | Credited while suspended |
| A new credit approval does | None | None in 200 | None in 200 | Only `CreditBarrierScenarioTest` |
| A channel reset repeats the barrier | None | None in 200 | None in 200 | Only `AttestedRecoveryTest` |
| A refused credit is listed | None | None in 200 | 89 | `P5`: the audit omits a loss |

Random runs miss two mutations. A new credit approval overtakes a credit only if three shards have three different workers, and after one unconfirmed change the checker must permit either setting.
The repeated barrier is redundant in the simulator, because a forced recovery gives every shard a new generation, which ends all attestations. That was a wrong guess at first: a longer loss changed nothing.

The model's sixteenth rule, that only committed entries send messages, has no code to remove: a message exists only as an effect of applying a committed entry.

`verify --duration-s 60` ran once with three of the mutations together. It reported 165 cuts with a wrong sum, 5 stale reads, and 45 violations in the races, among them money that could not be spent and
credits after a closure.

## Results

All ran with attestations, on 20 shared cores, mostly at a load average of 60 to 130.

| Check | Result |
|---|---|
| `verify --rounds 1`, seeds 101 to 103 | Two violations of P12 in seed 101, explained below. Seeds 102 and 103 passed. Only 103 had the lookup in the worker. |
| `simulate --seed 3000000 --count 1000` | All passed |
| `simulate --seed 4000000 --count 1000`, with a longer loss before forced recoveries | One double credit, explained below |
| `simulate --seed 5000000 --count 2000`, after its fix | No violation. Two seeds completed no transfer at startup, because the races kept the banks suspended; they now start with the faults. |
| `simulate --seed 5000000 --count 1400`, with that change | One move did not end within 30 s. A settings change got no answer if one confirmation covered it and a version jump before it, as in 0.4.0. That is fixed. |
| `bin/test-upgrade`, with the lookup in the gateway and in the worker | Both passed |
| 30 scripts for earlier bugs of credits, freezes, reads and forced recovery, with the lookup in the gateway | All passed |

## A double credit that 1,500 seeds had missed

An owner that is cut off still logs requests. If a forced recovery keeps that tail, applying it settles each attested payment at once, although the lost epoch may have settled the same key under another id.
The [reconciliation](credit-barriers.md) then repeated the credit. Reading it showed a second case: the two epochs capture one hold with different amounts, and nothing was listed. Without attestations, both sagas were still open, and took the surviving credit.

`DivergentTailScenarioTest` scripts both. The workload now sends conflicting requests to all sites at the moment of the cut, and 6 of 200 seeds failed before the fix. So the mutations had shown that the checks
can fail, but not that the workload reaches the states for which no rule exists yet.

## Two violations of P12

**A 504 charged to the wrong fault.** `verify --rounds 1 --seed 51` had charged `site_power_loss` with a freeze that reached a node 2.6 s before that node had recovered from the *previous* fault, and 4.1 s before the
power loss. The gateway holds such a 504 for 4.5 s, and the check used only the request's end. It now skips the requests that started before the previous recovery, whose premise of one fault does not hold. Waiting between
the faults instead would have stopped testing a fault that follows a recovery at once.

**A 409 that became a 504.** In seed 101, a site was still `degraded` from `flapping`, and sent two accepts to its nearest site, which had just been cut off. After 1.2 s another replica answered that the holds were accepted
with other amounts. The router turns a problem into 504 if an interrupted attempt may have applied. That conflict proves that none did, so it is now definitive.
