package io.sagaledger.server.upgrade;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.gateway.Release;

/**
 * What a node tells a peer that connects to it. Every release must read it, so a later one may only append fields.
 *
 * @param activeLevel the highest feature level that the node knows its cluster to use
 */
record NodeDescription(Release release, int activeLevel) {
    static NodeDescription decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new NodeDescription(
                new Release(reader.readString(), reader.readVarInt(), reader.readVarInt()), reader.readVarInt());
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeString(release.version());
        writer.writeVarLong(release.minFeatureLevel());
        writer.writeVarLong(release.maxFeatureLevel());
        writer.writeVarLong(activeLevel);
        return writer.toByteArray();
    }
}
