# F500: An exposure showed some legs of a group

Found by reading `CutCombiner`, and confirmed on five processes. No release had it.

## How it showed

16 clients sent groups that paid 1 to each of two banks. In 22 of 25 reads of `GET /v1/caps`, the two exposures differed. The enforcement of caps was not affected.

## Cause

The positions add the movements that committed groups have yet to apply at the cut. The exposures ignored them. `verify` only compares an exposure with bounds, which a partial group meets.

## Fix

`CapOperations.combineExposures` moves each such leg from `reserved` to the amounts sent and received.

## Test

`GroupCutTest.showsEachGroupWhollyOrNotAtAll`, of which 18 of 24 seeds failed.
