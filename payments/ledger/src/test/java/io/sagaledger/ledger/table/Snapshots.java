package io.sagaledger.ledger.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.codec.SnapshotPart;
import java.util.ArrayDeque;

/** Encodes table snapshots in memory. */
final class Snapshots {
    private Snapshots() {}

    static ChunkReader serializeSnapshot(SnapshotPart snapshot) {
        ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
        ChunkWriter writer = new ChunkWriter(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        snapshot.writeTo(writer);
        writer.flushChunk();
        return new ChunkReader(chunks::remove);
    }
}
