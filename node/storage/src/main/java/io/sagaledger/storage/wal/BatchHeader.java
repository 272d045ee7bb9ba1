package io.sagaledger.storage.wal;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.storage.file.Checksums;
import io.sagaledger.storage.file.Witness;
import org.jspecify.annotations.Nullable;

/**
 * The header of one group commit. A batch is written only after its predecessor is synced, so a valid header proves that
 * all earlier batches were durable.
 *
 * @param offset where the batch starts in its file; part of the checksum salt
 * @param sequence the number of the segment, which changes when its file is reused
 * @param firstSequence the oldest segment that belongs to the log once this batch is durable
 * @param lastPosition the position of the last record in or before this batch
 * @param previousLink the {@link #computeLink} value of the preceding batch
 */
record BatchHeader(
        int offset,
        long bootNonce,
        long sequence,
        long firstSequence,
        long lastPosition,
        int recordCount,
        int payloadBytes,
        int payloadChecksum,
        int previousLink) {
    static final int BYTES = 56;

    /** Every batch starts at a multiple of this. */
    static final int MIN_ALIGNMENT_BYTES = 64;

    /** "SLW" followed by format version 1. */
    private static final int MAGIC = 0x01574C53;

    /** Returns the header at {@code offset} of a file's content, or null if no valid header is there. */
    static @Nullable BatchHeader decodeAt(byte[] content, int offset, long salt) {
        if (content.length - offset < BYTES
                || LittleEndian.getInt(content, offset) != MAGIC
                || !Checksums.hasValidTrailer(salt + offset, content, offset, BYTES)) {
            return null;
        }
        ByteReader reader = new ByteReader(content, offset + Integer.BYTES, BYTES - Integer.BYTES);
        return new BatchHeader(
                offset,
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt());
    }

    byte[] toBytes(long salt) {
        ByteWriter writer = new ByteWriter(BYTES);
        writer.writeInt(MAGIC);
        writer.writeLong(bootNonce);
        writer.writeLong(sequence);
        writer.writeLong(firstSequence);
        writer.writeLong(lastPosition);
        writer.writeInt(recordCount);
        writer.writeInt(payloadBytes);
        writer.writeInt(payloadChecksum);
        writer.writeInt(previousLink);
        writer.writeInt(Checksums.computeChecksum(salt + offset, writer.getArray(), 0, writer.size()));
        return writer.toByteArray();
    }

    /** Returns a checksum that depends on this batch and, through {@code previousLink}, on all earlier ones. */
    int computeLink() {
        return LittleEndian.getInt(toBytes(0), BYTES - Checksums.BYTES);
    }

    int getPayloadOffset() {
        return offset + BYTES;
    }

    int getEndOffset() {
        return offset + BYTES + payloadBytes;
    }

    Witness.Mark getMark() {
        return new Witness.Mark(bootNonce, lastPosition);
    }

    boolean hasValidPayload(byte[] content) {
        return payloadBytes >= 0
                && payloadBytes <= content.length - getPayloadOffset()
                && Checksums.computeChecksum(0, content, getPayloadOffset(), payloadBytes) == payloadChecksum
                && hasValidRecords(content);
    }

    /** Returns whether this is the batch that was written directly after {@code previous}. */
    boolean followsBatch(BatchHeader previous) {
        return previousLink == previous.computeLink()
                && sequence == previous.sequence + (offset == 0 ? 1 : 0)
                && lastPosition == previous.lastPosition + recordCount;
    }

    private boolean hasValidRecords(byte[] content) {
        ByteReader records = new ByteReader(content, getPayloadOffset(), payloadBytes);
        int foundCount = 0;
        try {
            while (records.hasRemaining()) {
                records.skipBytes(records.readVarInt());
                foundCount++;
            }
        } catch (MalformedDataException _) {
            return false;
        }
        return foundCount == recordCount;
    }
}
