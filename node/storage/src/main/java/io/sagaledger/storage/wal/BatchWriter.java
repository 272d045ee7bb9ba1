package io.sagaledger.storage.wal;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.storage.StorageSizes;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.StorageFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Writes each batch with one write and one sync, and moves through segment files. Used by one task at a time. */
final class BatchWriter {
    private static final double NANOS_PER_SECOND = 1e9;

    private final WalFilePool pool;
    private final long bootNonce;
    private final StorageSizes sizes;
    private final LongSupplier monotonicNanos;
    private final ArrayDeque<WalSegment> segments = new ArrayDeque<>();
    private final ByteWriter buffer = new ByteWriter();
    private final byte[] padding;
    private int recordCount;
    private long lastPosition;
    private int nextOffset;

    /** Zero until the first batch, so that every process run starts a new segment. */
    private long segmentCapacityBytes;

    private long segmentStartNanos;

    BatchWriter(WalFilePool pool, long bootNonce, StorageSizes sizes, LongSupplier monotonicNanos) {
        this.pool = pool;
        this.bootNonce = bootNonce;
        this.sizes = sizes;
        this.monotonicNanos = monotonicNanos;
        this.padding = new byte[sizes.walBlockBytes()];
        resetBuffer();
    }

    /** Continues the log after {@code replayed} and returns its last position. */
    long resumeAfter(List<WalSegment> replayed) {
        segments.addAll(replayed);
        lastPosition = replayed.isEmpty() ? 0 : replayed.getLast().lastBatch().lastPosition();
        return lastPosition;
    }

    void addRecord(byte[] header, byte[] payload) {
        buffer.writeVarLong((long) header.length + payload.length);
        buffer.writeRaw(header, 0, header.length);
        buffer.writeRaw(payload, 0, payload.length);
        recordCount++;
        lastPosition++;
    }

    boolean hasRecords() {
        return recordCount > 0;
    }

    boolean isBatchFull() {
        return buffer.size() >= sizes.walSegmentBytes() / 2;
    }

    boolean canReleaseSegment(long releasePosition) {
        return segments.size() > 1 && segments.getFirst().lastBatch().lastPosition() < releasePosition;
    }

    /** Makes the added records durable, and drops the segments before {@code releasePosition} in the same atomic step. */
    BatchHeader commitBatch(long releasePosition) throws IOException {
        // The last segment stays, because it holds the witnessed batch.
        List<WalFile> releasedFiles = new ArrayList<>();
        while (canReleaseSegment(releasePosition)) {
            releasedFiles.add(segments.removeFirst().file());
        }
        WalSegment segment = assignBatchSegment();
        BatchHeader header = segment.lastBatch();
        System.arraycopy(header.toBytes(segment.file().salt()), 0, buffer.getArray(), 0, BatchHeader.BYTES);
        StorageFile file = segment.file().file();
        file.write(header.offset(), buffer.getArray(), 0, buffer.size());
        file.sync();
        nextOffset += buffer.size();
        resetBuffer();
        for (WalFile released : releasedFiles) {
            pool.recycleFile(released, segments.size());
        }
        return header;
    }

    /** Pads the batch and records it as the last of the current segment, or of a new one if it does not fit. */
    private WalSegment assignBatchSegment() throws IOException {
        int payloadBytes = buffer.size() - BatchHeader.BYTES;
        int payloadChecksum = Checksums.computeChecksum(0, buffer.getArray(), BatchHeader.BYTES, payloadBytes);
        // With padding, a torn write cannot damage a block that holds an earlier batch.
        buffer.writeRaw(padding, 0, Math.floorMod(-buffer.size(), padding.length));

        boolean first = segments.isEmpty();
        long sequence = first ? 0 : segments.getLast().lastBatch().sequence();
        long firstSequence = first ? 1 : segments.getFirst().lastBatch().sequence();
        int previousLink = first ? 0 : segments.getLast().lastBatch().computeLink();
        WalFile file;
        if (buffer.size() <= segmentCapacityBytes - nextOffset) {
            file = segments.removeLast().file();
        } else {
            file = startSegment();
            sequence++;
        }
        segments.add(new WalSegment(
                file,
                new BatchHeader(
                        nextOffset,
                        bootNonce,
                        sequence,
                        firstSequence,
                        lastPosition,
                        recordCount,
                        payloadBytes,
                        payloadChecksum,
                        previousLink)));
        return segments.getLast();
    }

    private WalFile startSegment() throws IOException {
        if (!segments.isEmpty()) {
            pool.evictFile(segments.getLast().file(), segmentCapacityBytes);
        }
        WalFile file = pool.takeFile();
        long nowNanos = monotonicNanos.getAsLong();
        pool.prepareNextFile(nextOffset * NANOS_PER_SECOND / Math.max(1, nowNanos - segmentStartNanos));
        long allocatedBytes = file.file().getSize();
        segmentCapacityBytes = allocatedBytes > 0 ? allocatedBytes : sizes.walSegmentBytes();
        segmentStartNanos = nowNanos;
        nextOffset = 0;
        return file;
    }

    private void resetBuffer() {
        buffer.clear();
        buffer.writeRaw(padding, 0, BatchHeader.BYTES);
        recordCount = 0;
    }
}
