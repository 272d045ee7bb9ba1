# F600: The owner took a channel header for a grant

Found by the simulator, in 45 of 120 seeds, as soon as its workload sent transaction ids. Commit `95b632a3` introduced it and `a578c6f9` fixed it. No release had it.

## Cause

`Owner.addMessage` showed each message to the machine with its channel header. The machine read the header's first byte as the type code. If that was 80, the decoding threw and the worker stopped, with or without
transaction ids in the traffic. Real grants were not recognized, so a bank was asked one commit late. The engine's tests passed, because they call the machine without a header.

## Test

`TransactionIdScenarioTest.addsNoCommitToAPaymentThatThePayeesBankApproves`, and every simulator seed.
