# Denying a quota only when it is used up

## Problem

On a local cluster of 0.2.0 with 60 shards, two of four batches of 100 accounts with a quota of 100 had one or two `quota_exceeded`. After a
recall, the pool gave the first waiting shards a surplus, ran out, and denied the others.

## Options

| Option | Why not, or why |
|---|---|
| Grant one unit at a time | Every transfer of a participant with a quota would pass through the control shard. |
| Recall until a round grants nothing | Exact, but at its quota a participant whose sagas keep ending would be queued without limit instead of refused. |
| Reserve one unit for each waiting shard, and deny after two recalls (chosen) | A surplus comes only from what no waiting shard needs. A denial takes one more round trip. |

The second recall is for open sagas. Shards report at different times, so one recall can count both a saga and the one that replaced it. Two
recalls make that unlikely, not impossible.

## What failed

The first tests passed on the old code. With three shards the surplus never exceeds what the others leave, and a single batch hits the fault only
by chance. `QuotaScenarioTest` therefore sends a series of batches.

## The legs of a group

A group took one unit at its coordinator, and its other shards could not wait for a grant. A quota of 1 therefore admitted 100 legs, and the simulator's check had been
changed to count only first legs. It counts all of them again.

| Option | Why not, or why |
|---|---|
| Each branch asks for its own legs | It would have to store its request while it waits, and a denial would compensate the group and use its key. |
| The coordinator counts all legs until the group ends (chosen) | A refusal is a 429 without effect. A request to the pool names its count. |

A denial of a group is stored beside the allowance's phase, because single transfers keep changing the phase and the group would never see it.
