# F46: Nodes loaded a certificate chain that no peer could verify

Found by a model acting as an independent tester. The chain file had an intermediate that had not issued the node's certificate. `cluster certificates` exited with 0, and a restarted node could not rejoin.

## Cause

`TlsMaterial` was content if a trusted authority had issued any certificate of the file.

## Fix

It also verifies the chain with the trust manager that peers use.

## Test

`TlsReloaderTest.refusesAChainWhoseTrustedPartDidNotIssueTheCertificate`.
