# K30: The upgrade from 0.2.0 needs a full stop

Found by the developers. **Closed as intended:** from 0.5.0 every earlier release upgrades with one stop, by [design](../peer-protocol.md).

**Symptom.** 0.2.0 promised that later upgrades go node by node, but its nodes and later ones refuse each other's connections. Transfers stop
for some seconds. No data is lost, and no answer is wrong.

**Cause.** 0.3.0 changed the peer protocol, the log's commands and the history, and kept only the decoders of level 2.

**Why it stayed open.** A mixed cluster needs this release to speak protocol 2 and to write level 2 byte for byte. That means a second
transport and a second set of encoders, which was not attempted. From 0.3.0 on, upgrades do go node by node, which `ReleasedBinariesTest`
checks with that release's binaries.

Two earlier upgrades [stalled for 17 and 10 s](../compatibility-fixtures.md#upgrades-from-the-released-binaries), within the promised 30 s.
Their logs were not kept, so their cause is still unknown. With all five nodes and the client on four cores of a busy host, the four upgrades of
`ReleasedBinariesTest` stopped transfers for 16 to 22 s.

**Test.** `PeerTransportTest.tellsDialerOfReleasedProtocolVersionWhyItIsRefused` replaced the expected failure `acceptsProtocolVersion2`.
