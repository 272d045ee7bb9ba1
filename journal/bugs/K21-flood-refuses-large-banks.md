# K21: A flood gets a steady load near the capacity refused

Listed as open in [the journal](../promise-check.md): beside a flood of 300,000 writes/s, the other banks had 706,000 misses.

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

## Status

Open; no fix was tried. One needs a reserved rate per participant, or shares that follow each participant's earlier load.

## Tests

`AdmissionControllerTest.refusesNothingOfASteadyLoadNearTheCapacityWhenAFloodStarts` is expected to fail.
