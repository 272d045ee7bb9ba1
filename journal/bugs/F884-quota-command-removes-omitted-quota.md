# F884: The runbook's command removed the alias quota

Found by a model acting as an independent tester. A flooding bank could create aliases after the command that should stop it.

## Cause

`participant quotas` replaced all quotas, and the runbook predates the third.

## Fix

The command reads the quotas and keeps the omitted ones; `unlimited` removes one. The runbook sets all three. Correcting only the runbook would have left the fault in operators' scripts.
The API still replaces the whole object, so of two concurrent commands for different quotas, one can undo the other. Each prints the result.

## Test

`OperatorCommandsTest.keepsAnOmittedQuota`.
