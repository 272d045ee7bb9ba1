# F68: The Java client tried only the first address of a host name

Found by a model acting as an independent tester. A command failed although the second address accepted connections.

## Cause

The JDK's `HttpClient` connects only to the first address.

## Fix

After a failed connection or probe, `NodeAddresses` puts the next address into the URL, and the host name into the TLS server name, against which the certificate is checked.
The JDK does not let a library set the `Host` header, so it then has the address.

## Test

`LauncherIT.connectsToTheSecondAddressOfAHostName`.

## Second attempt

A model acting as an independent tester broke the first fix: after a restart of nginx, the client stayed at an address whose default virtual host answered 404, and sent it the token.
The client now changes to an address only after a probe without the token has found a ready node there. `LauncherIT.sendsNoTokenToAnotherVirtualHostAtTheSecondAddress` shows it.

The same tester showed that the JDK accepts a certificate for the address in the URL if the server name does not match. `NamedPeerSslContext` now gives every connection the host name as its peer.
`LauncherIT.checksTheCertificateAtTheSecondAddressAgainstTheHostName` shows it.

## The operator's commands

`AdminClient` had the same mistake. `AdminTransport` now selects its addresses with `NodeAddresses` too. `LauncherIT.operatorCommandConnectsToTheSecondAddressOfAHostName` shows it.
A model acting as an independent tester showed that probing `/readyz` there hid a drained node, and one without a quorum from `force-recovery`. These commands now probe `/healthz`.

Another such tester showed that a first address which drops packets made `cluster status` report a healthy node as down, and hid it from `force-recovery`, because only a refused request was repeated.
A GET is now repeated at the next address after any failure. `LauncherIT.operatorCommandReadsFromTheSecondAddressIfTheFirstIsSilent` shows it.
