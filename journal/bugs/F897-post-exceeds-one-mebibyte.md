# F897: Control characters make a post of 1.9 MB

Found by a model acting as an independent tester.

**Symptom.** Payments whose remittance had the control characters of XML 1.1 reached a JSON bank in posts of 1.9 MB.

**Cause.** The estimate of a line allowed 3 B per byte of the payment's details, but JSON writes such a character as 6 B.
A batch also took one more line after it had reached 960 KiB, and a correct estimate of a line can exceed the remaining 64 KiB.

**Fix.** The estimate allows 6 B, and a batch ends before the line that would exceed the limit. Refusing XML 1.1 would not cover the payments that are already stored.

**Cost.** An owner's batch holds about half as many requests with large details. The relay merges batches by their real size.

**Tests.** `ApprovalCodecTest.staysWithinTheEstimateOfALineWhoseRemittanceHasOnlyControlCharacters` and `EndpointQueueTest.keepsEachPostBelowOneMebibyteWithCallsOfOverSixtyFourKibibytes`.
