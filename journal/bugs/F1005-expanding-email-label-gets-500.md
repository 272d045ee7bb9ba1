# F1005: An e-mail alias with an expanding domain label got 500

Found by a model acting as an independent tester, as a regression of F829. UTS 46 expands 100 times U+FDFA to 1,800 characters.

## Cause

ICU throws `ICUInputTooLongException` for such a label, instead of reporting an error in its result.

## Fix

The label stays unchanged, like any invalid one. Answering 400 was rejected, because 0.5.0 has accepted such aliases.

## Test

`AliasNormalizerTest.acceptsALabelThatExpandsBeyondTheLimitOfPunycode`.
