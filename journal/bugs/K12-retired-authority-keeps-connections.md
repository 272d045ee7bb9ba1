# K12: Sessions under a retired authority last until a restart

[Certificates](../certificates.md) admits it. After `--authority retire`, a peer that connected with a certificate of that authority keeps its session. **Open.**
`PeerTransportTest.endsTheSessionOfADialerWhoseAuthorityWasRetired` is expected to fail.

Certificates are checked only in a handshake, and a session outlives its connection while datagrams carry it. Ending every session of the old authority at the reload would end all of the cluster's
sessions together, for longer than a lease.

Left to try: let each dialer replace its connection when its own certificate changes, record the latest handshake's chain in the session, and end a session whose chain is no longer trusted.
