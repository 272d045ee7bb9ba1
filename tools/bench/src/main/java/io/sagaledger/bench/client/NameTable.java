package io.sagaledger.bench.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

/** Finds an enum constant by the bytes of its lower-case name, without creating a string. */
public final class NameTable<E extends Enum<E>> {
    /** {@link #findConstant} reads this many bytes, whatever the length of the name. */
    static final int MAX_NAME_BYTES = 2 * Long.BYTES;

    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int SLOT_BITS = 8;
    private static final int SLOT_COUNT = 1 << SLOT_BITS;

    private final E defaultConstant;
    private final E[] constants;
    private final long[] firstWords = new long[SLOT_COUNT];
    private final long[] secondWords = new long[SLOT_COUNT];

    /** {@code defaultConstant} stands for every name that its enum lacks. */
    public NameTable(E defaultConstant) {
        this.defaultConstant = defaultConstant;
        E[] values = defaultConstant.getDeclaringClass().getEnumConstants();
        constants = Arrays.copyOf(values, SLOT_COUNT);
        Arrays.fill(constants, defaultConstant);
        for (E constant : values) {
            byte[] name = constant.name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII);
            if (name.length >= MAX_NAME_BYTES) {
                throw new IllegalArgumentException(
                        "constant=%s must be shorter than %d bytes".formatted(constant, MAX_NAME_BYTES));
            }
            byte[] paddedName = Arrays.copyOf(name, MAX_NAME_BYTES);
            long firstWord = (long) WORDS.get(paddedName, 0);
            long secondWord = (long) WORDS.get(paddedName, Long.BYTES);
            int slot = findSlot(firstWord, secondWord);
            firstWords[slot] = firstWord;
            secondWords[slot] = secondWord;
            constants[slot] = constant;
        }
    }

    /** Looks up {@code bytes[start, start + length)}, which must not contain a zero byte. */
    E findConstant(byte[] bytes, int start, int length) {
        if (length < Long.BYTES) {
            return constants[findSlot(readPrefix(bytes, start, length), 0)];
        }
        if (length < MAX_NAME_BYTES) {
            long secondWord = readPrefix(bytes, start + Long.BYTES, length - Long.BYTES);
            return constants[findSlot((long) WORDS.get(bytes, start), secondWord)];
        }
        return defaultConstant;
    }

    E findConstant(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return name.indexOf(0) >= 0
                ? defaultConstant
                : findConstant(Arrays.copyOf(bytes, MAX_NAME_BYTES), 0, bytes.length);
    }

    private static long readPrefix(byte[] bytes, int start, int length) {
        return (long) WORDS.get(bytes, start) & ((1L << (Byte.SIZE * length)) - 1);
    }

    /** Returns the slot of the name, or the empty slot at which linear probing ends. */
    private int findSlot(long firstWord, long secondWord) {
        int slot = (int) ((firstWord * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        while ((firstWords[slot] != firstWord || secondWords[slot] != secondWord) && firstWords[slot] != 0) {
            slot = (slot + 1) & (SLOT_COUNT - 1);
        }
        return slot;
    }
}
