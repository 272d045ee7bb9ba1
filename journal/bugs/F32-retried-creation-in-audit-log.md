# F32: Each retried account creation adds an audit record

Found by a model acting as an independent tester.

**Symptom.** Every retry of an operator's `create_account` was listed again with its opening balance, which suggested money that was never issued.

**Cause.** The retry of a keyed write is answered before the log. A creation has no key: it is applied again, and succeeds if its terms are
equal. `AuditLog` recorded every write that got no error.

**Fix.** From level 4, the creation of an existing account is not recorded. The records are history, so level 3 keeps them. A repeated
revocation or unkeyed update still gets a record, because it cannot be told from a new request, and it states no amount.

**Test.** `AuditLogTest.recordsARetriedAccountCreationOnce`.
