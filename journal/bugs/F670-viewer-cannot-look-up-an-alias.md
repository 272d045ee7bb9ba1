# F670: A viewer's alias lookup gets 403 on its route

Fixed before its release. Found by `OperatorRoleTest`, because the same lookup succeeded as a batch line.

## Cause

The router counted every method but GET as a write. The lookup uses POST to keep the alias out of the URL.

## Fix

An operation of the class `READ` needs only the role `viewer`, whatever its method.

## Tests

`OperatorRoleTest.permitsAnAliasLookupToAViewer`. Its cases for writes exempt only this operation.
