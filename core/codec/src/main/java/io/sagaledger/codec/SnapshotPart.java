package io.sagaledger.codec;

import java.util.function.Consumer;

/** One component's captured state, which another thread writes once as part of a {@link Snapshot}. */
@FunctionalInterface
public interface SnapshotPart {
    void writeTo(ChunkWriter chunks);

    /** Captures small state by encoding it immediately as one item. */
    static SnapshotPart encodeItem(Consumer<ByteWriter> encoder) {
        ByteWriter item = new ByteWriter();
        encoder.accept(item);
        return chunks -> chunks.beginItem().writeRaw(item.getArray(), 0, item.size());
    }

    static SnapshotPart concatenateParts(SnapshotPart... parts) {
        return chunks -> {
            for (SnapshotPart part : parts) {
                part.writeTo(chunks);
            }
        };
    }
}
