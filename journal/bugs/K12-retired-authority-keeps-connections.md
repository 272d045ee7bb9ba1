# K12: Sessions under a retired authority lasted until a restart

The docs admitted it. After `--authority retire`, a peer that had connected with a certificate of that authority kept its session. **Fixed.**

## Cause

Certificates were checked only in a handshake, and a session outlives its connection while datagrams carry it.

## Fix

Both ends of a session keep the chain of its latest handshake (`PeerAuthentication`), and verify it again when the node loads other files. The acceptor ends an untrusted session at once.

That alone would end every session of a correct change of authority, all together and for longer than a lease. So after each reload a dialer opens a second connection, which resumes the session, and only then gives up the first.
The acceptor thus knows the new certificate before the old authority is retired. A dialer ends an untrusted session if no such handshake has succeeded within 3 s. No frame changed.

A chain is verified as of its handshake, so an expiry ends no session. The certificates from `init` all expire in the same second, and the docs promise that the cluster then stays connected, also during its renewal.

Cost: one handshake per link and reload, and data that was in flight is sent again. On five nodes with WAN delays, a renewal and a change of authority changed no owner and failed none of 405 transfers, whose slowest took 1.17 s instead of 0.61 s. For 20 s part of the traffic travels as datagrams.
A dialer of 0.3.0 does not renew its connections, so it reconnects when the authority is retired.

## Tests

In `PeerTransportTest`: `endsTheSessionOfADialerWhoseAuthorityWasRetired`, `endsTheSessionToAnAcceptorWhoseAuthorityWasRetired`, `keepsTheSessionOfAnExpiredCertificateUntilItsAuthorityIsRetired` and `keepsTheSessionThroughAChangeOfAuthority`.
