# F540: An overloaded bank keeps a small share beside a heavier steady one

Found by moving the controller's tests to [local backpressure](../local-backpressure.md). It is open, and was shown in `ClusterModel` only.

One bank steadily uses 80% of the capacity at one site. A newcomer asks for 30% at another. The controller gave the newcomer all of it and refused the heavier bank. Now 1.5% of its writes are refused, and 13% if it has flooded for 5 s before.

## Cause

A flow that has overflowed has a lower target delay, and after a surge a quarter of the weight. That keeps a flood from displacing a steady load ([K21](K21-flood-refuses-large-banks.md)).
A replica cannot tell a newcomer that asks for 30% from one that asks for 400%, because the gateway refuses most of the excess, and the heavier bank's replica does not know that anybody is refused.
The newcomer stays overloaded until it has had no refusal for 5 s.

An expiry of the lower weight would fix the case within one site, but a long flood would then cut a steady bank to half. It was not built.

## Tests

`OverloadModelTest.limitsAHeavierSteadyBankForTheFairShareOfANewcomer` and `...OfAFormerFlood` are expected to fail. They first assert that the newcomer gets a sixth of the capacity.
