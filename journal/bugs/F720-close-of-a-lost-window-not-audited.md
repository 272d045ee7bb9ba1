# F720: The close of a lost window has no audit record

Found by reading the audit log's code after a failure of `WindowProcessTest`, which had [another cause](T5-unstable-tests.md#the-first-page-of-the-audit-log).

**Symptom.** After a forced recovery or a restore, an operator can close a window whose id is above the open one, which also closes the lost windows before it. The audit log had no record of that.

**Cause.** `AuditLog` omits a repeated close, and took every close of another window than the open one for a repetition.

**Fix.** It omits only the close of a window below the open one. A close of an unknown window gets an error, and so no record. Windows are level 5, so no released log changes.

**Test.** `AuditLogTest.recordsEachCloseThatOpensAWindowOnce`.
