# F866: One bank's closures fail another's payments by alias

Found by a model acting as an independent tester.

**Symptom.** While one bank closed and reopened 100 accounts per second, up to 53% of another's payroll by IBAN got 503. No alias changed.

**Cause.** Accounts and aliases shared the 64 buckets of a barrier, so the closures invalidated the attestation of nearly every alias that waited in a queue. `AliasResolution` gave up once the request was 4 s old, which includes that wait.

**Fix.** From level 6, aliases have minimums of their own. A barrier's mask raises them only if its list of aliases is full, because only then can it contain an alias. No message has changed.
At every level, the timeout now starts at the first rejection and lasts 10 s, as for [F868](F868-abandoned-move-fails-payments.md).

**Option,** argued and not built. A second mask in the barrier would be exact beyond 1,024 aliases too, but needs a new message.

**Cost.** Up to 512 bytes per pair of shards. Changes of other aliases can still invalidate an attestation ([F966](F966-alias-changes-invalidate-other-aliases.md)).

**Test.** `AliasTest.keepsAcceptingAnAttestationAfterClosuresInEveryBucketOfItsShard`.
