# K21: A flood gets a steady load near the capacity refused

Seen in [the journal](../promise-check.md): beside a flood of 300,000 writes/s, the other banks had 706,000 misses.

## Cause

The overload limit gives all participants one maximum rate, and does not know whose load came first. While it drains the flood's backlog, that rate falls below
the rate of the large steady banks. In `ClusterModel`, with a capacity of 50,000/s and a flood of five times the steady load for 20 s:

| Steady load | Its refusals | The flood's admitted rate |
|---|---|---|
| 4 or 16 banks, 30,000/s together | 0 | 19,800/s |
| 4 banks, 40,000/s | 33,270 | 11,400/s |
| 4 banks, 45,000/s | 137,100 | 11,500/s |
| 1 bank, 30,000/s | 115,769 | 25,400/s |

A bank with 500/s had no refusal in any of them, as on the machines. The run on the machines was not repeated, so its misses may have had further causes.

## Fix

`FloodDetector` ranks the participants by [demand](../../docs/admission.md#floods) instead of by admitted rate. If the load fits without the clearly heaviest, the others may exceed the share, and that excess is taken from the heaviest.
The load reports are unchanged, because the rate before a limit shows the demand, and each node corrects it from its own refusals. A node of 0.3.0 still applies the plain share.

No rate is reserved by seniority. Two floods share equally, and a newcomer that asks for less than an established bank is not refused. In the model the steady loads of the last three rows have no refusal, and the flood gets most of the spare capacity.

## Cost and limits

- A flood gets only the spare capacity, and at least a tenth of the share. A bank that has flooded counts as a flood for up to about 30 s afterwards.
- The backlog of the flood's first moments drains more slowly, because the steady load is no longer refused for it.
- A demand within 40% of the next is no flood, so both get the share, as before. So does a flood that rises slowly, or starts under a limit, at other nodes than a heavier bank's, because those see only its admitted rate.

## What remains on a real cluster

`noisy-neighbor` ran on nine cores of a busy host, with 10 shards, one steady bank at 105,000/s and a flood of 300,000/s for 20 s. The steady bank had 368,775 refusals before the fix and 49,397 after it, in one run each.

In a third run with counters, the admission controller had not throttled the steady bank in any sample of the three nodes that were read. Its 38,854 refusals came from the shards' owners, in about the first 7 s of the flood. An owner refuses all
participants alike when a destination is [hot](../../docs/admission.md#a-hot-shard), or its own capacity or storage is exhausted. The counters did not tell those apart. No fix was tried for that part, and no test shows it, because `ClusterModel` has no shards.

## Failed attempts

Forgetting the demands when the limit ended refused the steady banks for the backlog that a short flood had left. Trusting the served rate in a limit's first 2 s refused them at the flood's own node, whose estimate was 20% too low.

## Tests

`AdmissionControllerTest.refusesNothingOfASteadyLoadNearTheCapacityWhenAFloodStarts` failed without the fix. The three tests after it cover two floods, an established flood and a newcomer.
