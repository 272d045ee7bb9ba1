package io.sagaledger.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable, reusable output buffer. {@link ByteReader} decodes what it writes. */
public final class ByteWriter {
    /** A varint is written as one or two whole words. */
    private static final int VARINT_CAPACITY_BYTES = 2 * Long.BYTES;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Returns the backing array, valid up to {@link #size()} and until the next write. */
    public byte[] getArray() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void clear() {
        size = 0;
    }

    public void writeByte(int value) {
        ensureCapacity(1);
        bytes[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeCode(Coded value) {
        writeByte(value.getCode());
    }

    public void writeNullableCode(@Nullable Coded value) {
        writeBoolean(value != null);
        if (value != null) {
            writeCode(value);
        }
    }

    /** Starts a record of a type code, a varint length and a body. Returns the position to pass to {@link #endRecord}. */
    public int beginRecord(int typeCode) {
        writeByte(typeCode);
        writeByte(0);
        return size;
    }

    /** Sets the length of the record whose body starts at {@code bodyStart}. {@link ByteReader#readSlice} reads that body. */
    public void endRecord(int bodyStart) {
        int length = size - bodyStart;
        if (length <= Byte.MAX_VALUE) {
            bytes[bodyStart - 1] = (byte) length;
        } else {
            byte[] body = Arrays.copyOfRange(bytes, bodyStart, size);
            size = bodyStart - 1;
            writeBytes(body);
        }
    }

    public void writeInt(int value) {
        ensureCapacity(Integer.BYTES);
        LittleEndian.putInt(bytes, size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        ensureCapacity(Long.BYTES);
        LittleEndian.putLong(bytes, size, value);
        size += Long.BYTES;
    }

    /** Writes unsigned LEB128. A negative value takes 10 bytes. */
    public void writeVarLong(long value) {
        ensureCapacity(VARINT_CAPACITY_BYTES);
        size = putVarLong(bytes, size, value);
    }

    /** Writes the first {@code count} of {@code values} like {@link #writeVarLong}, without their count. */
    public void writeVarLongs(long[] values, int count) {
        ensureCapacity(count * VARINT_CAPACITY_BYTES);
        int position = size;
        for (int index = 0; index < count; index++) {
            position = putVarLong(bytes, position, values[index]);
        }
        size = position;
    }

    /** Returns the position after the varint. */
    private static int putVarLong(byte[] target, int start, long value) {
        int position = start;
        long rest = value;
        if ((rest >>> Varints.BITS_PER_WORD) != 0) {
            LittleEndian.putLong(target, position, Long.expand(rest, Varints.PAYLOAD_BITS) | Varints.CONTINUATION_BITS);
            position += Long.BYTES;
            rest >>>= Varints.BITS_PER_WORD;
        }
        long word = Long.expand(rest, Varints.PAYLOAD_BITS);
        int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & -Byte.SIZE;
        LittleEndian.putLong(target, position, word | (Varints.CONTINUATION_BITS & ((1L << lastByteShift) - 1)));
        return position + lastByteShift / Byte.SIZE + 1;
    }

    /** Writes a ZigZag varint, which is short for small values of either sign. */
    public void writeSignedVarLong(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    /** Appends {@code length} bytes that the caller fills, and returns their index. The array has 8 further bytes after them. */
    int reserveBytes(int length) {
        ensureCapacity(length + Long.BYTES);
        size += length;
        return size - length;
    }

    /** Writes bytes without a length prefix. */
    public void writeRaw(byte[] source, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Writes bytes after a length prefix. */
    public void writeBytes(byte[] source, int offset, int length) {
        writeVarLong(length);
        writeRaw(source, offset, length);
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public void writeNullableString(@Nullable String value) {
        writeBoolean(value != null);
        if (value != null) {
            writeString(value);
        }
    }

    public void writeVarLongs(long[] values) {
        writeVarLong(values.length);
        for (long value : values) {
            writeVarLong(value);
        }
    }

    public <T> void writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
        writeVarLong(elements.size());
        for (T element : elements) {
            encoder.accept(element, this);
        }
    }

    public <T> void writeNullable(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
        writeBoolean(value != null);
        if (value != null) {
            encoder.accept(value, this);
        }
    }

    /** Writes the entries in key order, so equal maps have equal bytes. */
    public <V> void writeMap(Map<String, V> map, BiConsumer<V, ByteWriter> valueEncoder) {
        writeVarLong(map.size());
        for (Map.Entry<String, V> entry : new TreeMap<>(map).entrySet()) {
            writeString(entry.getKey());
            valueEncoder.accept(entry.getValue(), this);
        }
    }

    private void ensureCapacity(int additionalBytes) {
        if (additionalBytes > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, Math.addExact(size, additionalBytes)));
        }
    }
}
