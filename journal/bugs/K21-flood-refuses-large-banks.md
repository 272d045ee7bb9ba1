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

`FloodDetector` ranks the participants by demand instead of by admitted rate. If the load fits without the clearly heaviest, the others may exceed the share, and that excess is taken from the heaviest.
The load reports are unchanged, because the rate before a limit shows the demand, and each node corrects it from its own refusals. A node of 0.3.0 still applies the plain share.

No rate is reserved by seniority. Two floods share equally, and a newcomer that asks for less than an established bank is not refused. In the model the steady loads of the last three rows have no refusal, and the flood gets most of the spare capacity.

## Cost and limits

- A flood gets only the spare capacity, and at least a tenth of the share. A bank that has flooded counts as a flood for up to about 30 s afterwards.
- The backlog of the flood's first moments drains more slowly, because the steady load is no longer refused for it.
- A demand within 40% of the next is no flood, so both get the share, as before. So does a flood that rises slowly, or starts under a limit, at other nodes than a heavier bank's, because those see only its admitted rate.

## Second part: the owners' refusals

After that fix, `noisy-neighbor` on nine cores still had 49,397 refusals of one steady bank, down from 368,775, in one run each.

A run with counters on six cores had 10 shards, a steady bank at 60,000/s and a flood of 200,000/s for 20 s. All 13,722 refusals of the steady bank came from `ChannelWindow`, in the first 5 s: the flood's first second
had made destinations [hot](../../docs/internals/admission.md#a-hot-shard). The gateways had limited the flood by then, so the owners saw the steady bank as the heavier one, and no rule at an owner could have protected it.

- The gateways know the demands. They now [repeat](../../docs/internals/admission.md#refusals-of-a-shard) a write that a shard or worker refuses for load, unless its participant is among the heaviest. The same run then had 15,997 refusals at the owners, and none at the steady bank.
- A flood to one shard need not be the heaviest load in the cluster, and would crowd out those retries. So a full `ChannelWindow` still admits the participants that offer little to it.

Cost: such a write can take 5 s longer to get its 429, with up to 26 attempts.

## Third part: a slowly rising flood

A model acting as an independent tester found that a slowly rising flood got a steady, retrying bank refused. `ClusterModel` showed two causes.

- The dominance limit holds the cluster at 74% of its capacity, and gave both banks half of that. It now refuses nothing up to 40% above a participant's own average. A bank with 40% of the capacity had up to 57,000 refusals/s with its retries, and now has none.
- The retries raised the steady bank's demand until it counted as the flood, and got a fifth of the capacity. Refusals of a steady load no longer raise the demand.

Cost: beside a large steady bank or a very slow flood, commits are delayed by up to 100 ms instead of 20 ms.

The tester's script was changed to a steady load of a minute at 30% of the measured capacity. One run had no refusal. In another, the capacity fell until the bank was above half of it, and 1% were refused.
The earlier code had none in one run at a lower rate, so only the model shows this part of the fix.

## What remains

A bank that uses over half of the capacity is still refused down to about half if a flood rises slowly. Until that flood passes it, the bank is the heaviest, and the flood equals a newcomer that asks for its fair share,
which `limitsAHeavierSteadyBankForTheFairShareOfANewcomer` protects. Later the two differ only in what they offer, which is unknown for a file and is not in the load reports. Reserving the older bank's rate would let it deny service to the newcomer.

## Failed attempts

Forgetting the demands when the limit ended refused the steady banks for the backlog that a short flood had left. Trusting the served rate in a limit's first 2 s refused them at the flood's own node, whose estimate was 20% too low.

## After the controller

[Local backpressure](../local-backpressure.md) replaced `FloodDetector`: a flow that overflows in a surge gets a quarter of the weight. The tests below are in `OverloadModelTest`, and the last one still fails.

## Tests

`OverloadModelTest.refusesNothingOfASteadyLoadNearTheCapacityWhenAFloodStarts` failed without the fix. The three tests after it cover two floods, an established flood and a newcomer.

For the second part, `ChannelWindowTest.refusesOnlyTheParticipantThatFloodsTheDestination` and `ShardRefusalTest`. The gateway now ranks participants by their outstanding operations, and [no test](../test-review-5.md#not-restored) shows that this puts a steady bank below a limited flood.
For the third, `refusesNothingOfASteadyBankBesideASlowlyRisingFlood` and `doesNotTreatTheRetriesOfASteadyBankAsAFlood`.
`refusesNothingOfABankAboveHalfOfTheCapacityBesideASlowlyRisingFlood` is expected to fail.
