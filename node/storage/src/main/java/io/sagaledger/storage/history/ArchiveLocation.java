package io.sagaledger.storage.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;

/** An object store, and the cluster under whose prefix objects are written there. */
public record ArchiveLocation(String url, String clusterId) {
    void writeTo(ByteWriter writer) {
        writer.writeString(url);
        writer.writeString(clusterId);
    }

    static ArchiveLocation readFrom(ByteReader reader) {
        return new ArchiveLocation(reader.readString(), reader.readString());
    }
}
