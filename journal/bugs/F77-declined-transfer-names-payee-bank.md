# F77: A declined transfer reveals `payee_participant`

Found by a model acting as an independent tester.

**Symptom.** If the payer's bank had an approval URL and the payee's a credit approval URL, a transfer from an empty account named the bank
that holds the payee. Such a transfer is free, and that bank never sees it.

**Cause.** The gateway's payee hint is stored on the saga before `check`, and every response showed the stored participant.

**Fix.** `TransferRecord.toResponse` omits the participant of a transfer that was not credited, whose payee's bank was not asked, and whose
reason is not the payee's. No stored byte changes, so this needs no feature level and also covers the transfers of 0.3.0.

**Cost.** A transfer that expires or is frozen between its credit request and the question to the payee's bank no longer names that bank either.

**Test.** `PayeeApprovalTest.namesAHintedPayeesParticipantOnlyOnceItIsAsked`.
