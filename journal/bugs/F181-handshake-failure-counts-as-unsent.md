# F181: A TLS handshake failure after the request counted as "not sent"

A model acting as an independent tester suspected it, and a test confirmed it. A server read a write, began a TLS 1.2 renegotiation and closed the connection. The Java client reported `unreachable`, with `isOutcomeUnknown()` false. A proxy can do that; nodes do not renegotiate.

## Cause

`NodeConnection` took every `SSLHandshakeException` for a failed connection attempt. The JDK also reports it when a connection ends during a later handshake.

## Fix

Except for a GET or a rejected certificate, the outcome is unknown. That includes an interrupted first handshake, after which a token's creation is no longer retried.

A first attempt told the two handshakes apart by whether the HTTP client had begun to read the body. It also does that after an interrupted first handshake.

## Test

`HandshakeFailureTest`.

## A regression

A model acting as an independent tester showed that a read then exited with 4 after a closed first handshake, because reads are lines of a POST. They fail as `unreachable` again. `HandshakeFailureTest.reportsNoUnknownOutcomeForAReadAfterAClosedHandshake` shows it.
