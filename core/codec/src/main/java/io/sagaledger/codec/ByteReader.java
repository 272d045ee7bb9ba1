package io.sagaledger.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link ByteWriter} wrote. Invalid input throws {@link MalformedDataException}. */
public final class ByteReader {
    private byte[] bytes;
    private int limit;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
        this.limit = offset + length;
    }

    /** Returns an independent reader over the remaining bytes, without copying them. */
    public ByteReader duplicate() {
        return new ByteReader(bytes, position, getRemaining());
    }

    public byte[] getArray() {
        return bytes;
    }

    /** Returns the index in {@link #getArray()} of the next byte. */
    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Advances by {@code length} bytes and returns the previous position. */
    public int skipBytes(int length) {
        if (length < 0 || length > limit - position) {
            throw new MalformedDataException(
                    "length=%d at position=%d exceeds limit=%d".formatted(length, position, limit));
        }
        int start = position;
        position += length;
        return start;
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        return bytes[skipBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public <T extends Coded> T readCode(CodeTable<T> table) {
        return table.get(readByte());
    }

    public <T extends Coded> @Nullable T readNullableCode(CodeTable<T> table) {
        return readBoolean() ? readCode(table) : null;
    }

    public int readInt() {
        return LittleEndian.getInt(bytes, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.getLong(bytes, skipBytes(Long.BYTES));
    }

    public long readVarLong() {
        if (position <= bytes.length - Long.BYTES) {
            long word = LittleEndian.getLong(bytes, position);
            long stopBits = ~word & Varints.CONTINUATION_BITS;
            int end = position + Long.numberOfTrailingZeros(stopBits) / Byte.SIZE + 1;
            if (stopBits != 0 && end <= limit) {
                position = end;
                return Long.compress(word & (stopBits ^ (stopBits - 1)), Varints.PAYLOAD_BITS);
            }
            if (stopBits == 0) {
                return readVarLongByBytes(Long.compress(word, Varints.PAYLOAD_BITS), Long.BYTES);
            }
        }
        return readVarLongByBytes(0, 0);
    }

    /** Continues a varint whose first {@code decodedBytes} bytes have the value {@code lowBits}. */
    private long readVarLongByBytes(long lowBits, int decodedBytes) {
        long value = lowBits;
        int index = position + decodedBytes;
        for (int shift = 7 * decodedBytes; shift < Long.SIZE && index < limit; shift += 7) {
            byte next = bytes[index++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                position = index;
                return value;
            }
        }
        throw new MalformedDataException("unterminated varint at position=" + position);
    }

    /** Reads a varint from 0 to {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        long value = readVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedDataException("varint value=%d is not a non-negative int".formatted(value));
        }
        return (int) value;
    }

    public long readSignedVarLong() {
        long value = readVarLong();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Reads the count of elements that take at least one byte each, so that it is safe to allocate for. */
    public int readCount() {
        int count = readVarInt();
        if (count > getRemaining()) {
            throw new MalformedDataException("count=%d exceeds remainingBytes=%d".formatted(count, getRemaining()));
        }
        return count;
    }

    public byte[] readBytes() {
        int length = readVarInt();
        int start = skipBytes(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    /** Returns a reader over the next length-prefixed bytes, without copying them. */
    public ByteReader readSlice() {
        int length = readVarInt();
        return new ByteReader(bytes, skipBytes(length), length);
    }

    /** Like {@link #readSlice()}, but makes {@code target} that reader. */
    @SuppressWarnings("ReferenceEquality")
    public void readSlice(ByteReader target) {
        int length = readVarInt();
        target.position = skipBytes(length);
        target.limit = position;
        // Storing a reference in an old object costs a memory fence.
        if (target.bytes != bytes) {
            target.bytes = bytes;
        }
    }

    public String readString() {
        int length = readVarInt();
        return new String(bytes, skipBytes(length), length, StandardCharsets.UTF_8);
    }

    public @Nullable String readNullableString() {
        return readBoolean() ? readString() : null;
    }

    public long[] readVarLongs() {
        long[] values = new long[readCount()];
        Arrays.setAll(values, _ -> readVarLong());
        return values;
    }

    public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
        return readBoolean() ? decoder.apply(this) : null;
    }

    /** Returns an unmodifiable map that iterates in the encoded order. */
    public <V> Map<String, V> readMap(Function<ByteReader, V> valueDecoder) {
        int count = readCount();
        Map<String, V> map = LinkedHashMap.newLinkedHashMap(count);
        for (int index = 0; index < count; index++) {
            map.put(readString(), valueDecoder.apply(this));
        }
        return Collections.unmodifiableMap(map);
    }

    public <T> List<T> readList(Function<ByteReader, T> decoder) {
        int count = readCount();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(decoder.apply(this));
        }
        return elements;
    }
}
