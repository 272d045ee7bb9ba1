# F25: The audit passes with unresolved losses

Found by a model acting as an independent tester.

## How it showed

After a forced recovery, one transfer had lost its debit and another, of the same amount, its credit. `audit --deep` listed both and exited with 0.

## Cause

The exit code depended only on the totals, in which the two cancel.

## Fix

`audit` also exits with 3 while any loss is listed. That costs nothing.

## Test

`AuditExitCodeTest`.
