# F866: One bank's closures fail another's payments by alias

Found by a model acting as an independent tester.

**Symptom.** While one bank closed and reopened 100 accounts per second, up to 53% of another's payroll by IBAN got 503. No alias changed.

**Cause.** Accounts and aliases shared the 64 buckets of a barrier, so the closures invalidated the attestation of nearly every alias that waited in a queue. `AliasResolution` gave up once the request was 4 s old, which includes that wait.

**Test.** `AliasTest.keepsAcceptingAnAttestationAfterClosuresInEveryBucketOfItsShard`.
