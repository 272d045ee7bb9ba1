# F887: Valid IBANs of 11 countries were refused

Found by a model acting as an independent tester. Nine countries were unknown, and Pakistan and Ukraine could have no letters in the account number.

## Cause

iban4j's table is behind the IBAN registry.

## Fix

`IbanFormats`, which aliases and ISO 20022 messages share, asks Commons Validator about an IBAN that iban4j refuses. The guess that iban4j 3.2.14 would do was wrong: it adds only three of the nine. Replacing iban4j would have made the stored aliases of its unregistered countries unreachable.

## Test

`AliasNormalizerTest.acceptsTheIbanFormatOfACountry`.
