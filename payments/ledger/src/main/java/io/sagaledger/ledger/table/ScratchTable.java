package io.sagaledger.ledger.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A multimap from 64-bit hashes to encoded values, outside the heap and in insertion order. A change appends a record and links the previous
 * one to it, so a capture is only an offset. Superseded records occupy space until the table is restored from a snapshot.
 */
public final class ScratchTable<T> {
    // The offsets of a record's header fields.
    /** The record that supersedes this one, or {@link #NONE}. */
    private static final int SUCCESSOR = 0;
    /** The next older insertion in the same bucket, {@link #NONE}, or {@link #NOT_AN_INSERTION}. Other threads test only for that value, which rehashing preserves. */
    private static final int BUCKET_LINK = 8;

    private static final int KEY_HASH = 16;
    /** 0 for a removal. */
    private static final int VALUE_LENGTH = 24;

    private static final int HEADER_BYTES = 32;

    private static final long NONE = 0;
    private static final long NOT_AN_INSERTION = -1;
    private static final long FIRST_OFFSET = Long.BYTES;

    private final ScratchSpace space;
    private final BiConsumer<T, ByteWriter> encoder;
    private final Function<ByteReader, T> decoder;
    private final ScratchArray records;
    private final ByteWriter buffer = new ByteWriter();
    private ScratchArray buckets;
    private long endOffset = FIRST_OFFSET;
    private long insertionCount;
    private long size;

    /** {@code encoder} writes at least one byte. */
    public ScratchTable(ScratchSpace space, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        this.space = space;
        this.encoder = encoder;
        this.decoder = decoder;
        records = new ScratchArray(space);
        buckets = new ScratchArray(space);
    }

    public long size() {
        return size;
    }

    /** Returns the values of {@code keyHash}, oldest first. */
    public List<T> listValues(long keyHash) {
        List<T> values = new ArrayList<>();
        for (long insertion = findFirst(keyHash); insertion != NONE; insertion = findNext(insertion, keyHash)) {
            T value = readValue(records, insertion, endOffset);
            if (value != null) {
                values.addFirst(value);
            }
        }
        return values;
    }

    public void addValue(long keyHash, T value) {
        if (++insertionCount * Long.BYTES > buckets.getCapacity()) {
            growBuckets();
        }
        linkInsertion(appendRecord(keyHash, value));
        size++;
    }

    /** Replaces {@code previous}, which keeps its index in the order, or removes it if {@code next} is null. */
    public void replaceValue(long keyHash, T previous, @Nullable T next) {
        for (long insertion = findFirst(keyHash); insertion != NONE; insertion = findNext(insertion, keyHash)) {
            if (previous.equals(readValue(records, insertion, endOffset))) {
                records.setLong(findVersion(records, insertion, endOffset) + SUCCESSOR, appendRecord(keyHash, next));
                size -= next == null ? 1 : 0;
                return;
            }
        }
        throw new IllegalArgumentException("keyHash=%d has no value=%s".formatted(keyHash, previous));
    }

    /** Returns the present values, which any thread can consume while the table changes. */
    public Stream<T> captureValues() {
        ScratchArray view = records.createView();
        long capturedEndOffset = endOffset;
        return streamInsertions(view, capturedEndOffset)
                .mapToObj(insertion -> readValue(view, insertion, capturedEndOffset))
                .filter(Objects::nonNull);
    }

    public SnapshotPart takeSnapshot() {
        long capturedSize = size;
        Stream<T> values = captureValues();
        return chunks -> {
            chunks.beginItem().writeVarLong(capturedSize);
            values.forEach(value -> encoder.accept(value, chunks.beginItem()));
        };
    }

    /** Passes the values of a snapshot to {@code action}, which adds them. */
    public void restore(ChunkReader chunks, Consumer<T> action) {
        for (long remainingCount = chunks.beginItem().readVarLong(); remainingCount > 0; remainingCount--) {
            action.accept(decoder.apply(chunks.beginItem()));
        }
    }

    private long appendRecord(long keyHash, @Nullable T value) {
        buffer.clear();
        if (value != null) {
            encoder.accept(value, buffer);
        }
        long record = endOffset;
        endOffset += getRecordBytes(buffer.size());
        records.ensureCapacity(endOffset);
        records.setLong(record + BUCKET_LINK, NOT_AN_INSERTION);
        records.setLong(record + KEY_HASH, keyHash);
        records.setLong(record + VALUE_LENGTH, buffer.size());
        records.setBytes(record + HEADER_BYTES, buffer.getArray(), buffer.size());
        return record;
    }

    private void growBuckets() {
        buckets = new ScratchArray(space);
        buckets.ensureCapacity(2 * insertionCount * Long.BYTES);
        streamInsertions(records, endOffset).forEach(this::linkInsertion);
    }

    private void linkInsertion(long record) {
        long bucket = getBucketOffset(records.getLong(record + KEY_HASH));
        records.setLong(record + BUCKET_LINK, buckets.getLong(bucket));
        buckets.setLong(bucket, record);
    }

    private long getBucketOffset(long keyHash) {
        return Long.remainderUnsigned(keyHash, buckets.getCapacity() / Long.BYTES) * Long.BYTES;
    }

    private long findFirst(long keyHash) {
        return size == 0 ? NONE : skipOtherKeys(buckets.getLong(getBucketOffset(keyHash)), keyHash);
    }

    private long findNext(long insertion, long keyHash) {
        return skipOtherKeys(records.getLong(insertion + BUCKET_LINK), keyHash);
    }

    private long skipOtherKeys(long firstInsertion, long keyHash) {
        long insertion = firstInsertion;
        while (insertion != NONE && records.getLong(insertion + KEY_HASH) != keyHash) {
            insertion = records.getLong(insertion + BUCKET_LINK);
        }
        return insertion;
    }

    private @Nullable T readValue(ScratchArray source, long insertion, long limitOffset) {
        long record = findVersion(source, insertion, limitOffset);
        int length = (int) source.getLong(record + VALUE_LENGTH);
        return length == 0 ? null : decoder.apply(new ByteReader(source.getBytes(record + HEADER_BYTES, length)));
    }

    /** A successor that is linked concurrently is not below {@code limitOffset}, so it does not matter whether this thread sees it. */
    private static long findVersion(ScratchArray source, long insertion, long limitOffset) {
        long record = insertion;
        long successor = source.getLong(record + SUCCESSOR);
        while (successor != NONE && successor < limitOffset) {
            record = successor;
            successor = source.getLong(record + SUCCESSOR);
        }
        return record;
    }

    private static LongStream streamInsertions(ScratchArray source, long limitOffset) {
        return LongStream.iterate(
                        FIRST_OFFSET,
                        record -> record < limitOffset,
                        record -> record + getRecordBytes(source.getLong(record + VALUE_LENGTH)))
                .filter(record -> source.getLong(record + BUCKET_LINK) != NOT_AN_INSERTION);
    }

    private static long getRecordBytes(long valueLength) {
        return HEADER_BYTES + Math.ceilDiv(valueLength, Long.BYTES) * Long.BYTES;
    }
}
