package io.sagaledger.json;

import io.sagaledger.codec.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Finds the index of an ASCII name in a fixed list by its bytes, without creating a string. Thread-safe. */
public final class NameIndex {
    public static final int NOT_FOUND = -1;

    // The columns of a slot. The two words overlap in a name of 8 to 15 bytes, and the last is 0 in a shorter one.
    private static final int FIRST_WORD = 0;
    private static final int LAST_WORD = 1;
    private static final int LENGTH = 2;
    private static final int INDEX = 3;
    private static final int SLOT_WIDTH = 4;

    private static final int SLOTS_PER_NAME = 4;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final List<String> names;
    private final byte[][] paddedNames;

    /** A hash table with linear probing. All columns of an empty slot are {@link #NOT_FOUND}. */
    private final long[] slots;

    /** {@code names} must be distinct. */
    public NameIndex(List<String> names) {
        this.names = List.copyOf(names);
        paddedNames = new byte[names.size()][];
        slots = new long[SLOT_WIDTH * SLOTS_PER_NAME * 2 * Integer.highestOneBit(names.size() | 1)];
        Arrays.fill(slots, NOT_FOUND);
        for (int index = 0; index < names.size(); index++) {
            int length = names.get(index).length();
            byte[] name = Arrays.copyOf(
                    names.get(index).getBytes(StandardCharsets.US_ASCII), length + ByteSearch.PADDING_BYTES);
            paddedNames[index] = name;
            int slot = computeSlot(readFirstWord(name, 0, length), length);
            while (slots[slot + INDEX] != NOT_FOUND) {
                slot = getNextSlot(slot);
            }
            slots[slot + FIRST_WORD] = readFirstWord(name, 0, length);
            slots[slot + LAST_WORD] = readLastWord(name, 0, length);
            slots[slot + LENGTH] = length;
            slots[slot + INDEX] = index;
        }
    }

    /** Returns the index of {@code name}, or {@link #NOT_FOUND}. */
    public int findIndex(String name) {
        return names.indexOf(name);
    }

    /** Looks up {@code bytes[start, start + length)}, which {@link ByteSearch#PADDING_BYTES} must follow. */
    public int findIndex(byte[] bytes, int start, int length) {
        long firstWord = readFirstWord(bytes, start, length);
        long lastWord = readLastWord(bytes, start, length);
        for (int slot = computeSlot(firstWord, length); ; slot = getNextSlot(slot)) {
            int index = (int) slots[slot + INDEX];
            long differences = (slots[slot + FIRST_WORD] ^ firstWord)
                    | (slots[slot + LAST_WORD] ^ lastWord)
                    | (slots[slot + LENGTH] ^ length);
            if ((differences == 0 && (length <= 2 * Long.BYTES || isEqual(index, bytes, start, length)))
                    || index == NOT_FOUND) {
                return index;
            }
        }
    }

    private boolean isEqual(int index, byte[] bytes, int start, int length) {
        return Arrays.equals(paddedNames[index], 0, length, bytes, start, start + length);
    }

    private static long readFirstWord(byte[] bytes, int start, int length) {
        long word = LittleEndian.getLong(bytes, start);
        return length < Long.BYTES ? word & ((1L << (Byte.SIZE * length)) - 1) : word;
    }

    private static long readLastWord(byte[] bytes, int start, int length) {
        return length < Long.BYTES ? 0 : LittleEndian.getLong(bytes, start + length - Long.BYTES);
    }

    private int computeSlot(long firstWord, int length) {
        return (int) (((firstWord + length) * HASH_MULTIPLIER) >>> 48) & (slots.length - SLOT_WIDTH);
    }

    private int getNextSlot(int slot) {
        return (slot + SLOT_WIDTH) & (slots.length - SLOT_WIDTH);
    }
}
