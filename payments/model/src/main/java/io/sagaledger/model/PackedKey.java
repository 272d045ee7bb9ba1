package io.sagaledger.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The canonical form of the spelling of an idempotency key. A lower-case UUID is its two halves, and takes 17 bytes. Any other key is
 * {@code text}, and takes its length plus 1 and then UTF-8.
 */
public record PackedKey(
        long highBits, long lowBits, @Nullable String text) {
    private static final int UUID_TAG = 0;
    private static final int UUID_LENGTH = 36;
    /** The UTF-16 characters of the UUID that the thread hashed last. */
    private static final ThreadLocal<byte[]> CHARACTERS =
            ThreadLocal.withInitial(() -> "-".repeat(UUID_LENGTH).getBytes(StandardCharsets.UTF_16LE));

    /** Where each four digits of a UUID start. */
    private static final int[] GROUP_STARTS = {0, 4, 9, 14, 19, 24, 28, 32};

    private static final int[] DASH_INDEXES = {8, 13, 18, 23};

    public static PackedKey of(String key) {
        PackedKey uuid = parseUuid(key);
        return uuid != null ? uuid : new PackedKey(0, 0, key);
    }

    public static PackedKey readFrom(ByteReader reader) {
        int tag = reader.readVarInt();
        if (tag == UUID_TAG) {
            return new PackedKey(reader.readLong(), reader.readLong(), null);
        }
        int length = tag - 1;
        return new PackedKey(
                0, 0, new String(reader.getArray(), reader.skipBytes(length), length, StandardCharsets.UTF_8));
    }

    static void skipEncoding(ByteReader reader) {
        int tag = reader.readVarInt();
        reader.skipBytes(tag == UUID_TAG ? 2 * Long.BYTES : tag - 1);
    }

    public void writeTo(ByteWriter writer) {
        if (text == null) {
            writer.writeByte(UUID_TAG);
            writer.writeLong(highBits);
            writer.writeLong(lowBits);
        } else {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            writer.writeVarLong(bytes.length + 1L);
            writer.writeRaw(bytes, 0, bytes.length);
        }
    }

    /** Returns the key that this spelling names; see {@link IdempotencyKeys#parseSpelling}. */
    public PackedKey normalize() {
        if (text == null) {
            return this;
        }
        String key = IdempotencyKeys.parseSpelling(text);
        return key.equals(text) ? this : of(key);
    }

    /** See {@link IdempotencyKeys#isPortable}. */
    public boolean isPortable() {
        return text == null || IdempotencyKeys.isPortable(text);
    }

    /** Writes the ASCII characters of a key without {@code text} from {@code start}, and returns their end. */
    public int formatUuid(byte[] target, int start) {
        for (int group = 0; group < GROUP_STARTS.length; group += 2) {
            long half = group < GROUP_STARTS.length / 2 ? highBits : lowBits;
            long digits = LowerCaseHex.formatEightDigits(Long.rotateLeft(half, Short.SIZE * (group + 2)));
            LittleEndian.putInt(target, start + GROUP_STARTS[group], (int) digits);
            LittleEndian.putInt(target, start + GROUP_STARTS[group + 1], (int) (digits >>> Integer.SIZE));
        }
        for (int index : DASH_INDEXES) {
            target[start + index] = '-';
        }
        return start + UUID_LENGTH;
    }

    /** Returns what {@code hasher} gives for the characters of {@link #toString}, without creating that string. */
    public long hashCharacters(Hasher64 hasher) {
        return text != null ? hasher.hashCharsToLong(text) : hashUuidCharacters(highBits, lowBits, hasher);
    }

    /** Like {@link #hashCharacters}, for a key without {@code text}. */
    public static long hashUuidCharacters(long highBits, long lowBits, Hasher64 hasher) {
        byte[] characters = CHARACTERS.get();
        for (int group = 0; group < GROUP_STARTS.length; group++) {
            long half = group < GROUP_STARTS.length / 2 ? highBits : lowBits;
            LittleEndian.putLong(
                    characters,
                    Character.BYTES * GROUP_STARTS[group],
                    LowerCaseHex.formatFourDigits(Long.rotateLeft(half, Short.SIZE * (group + 1))));
        }
        return hasher.hashBytesToLong(characters);
    }

    @Override
    public String toString() {
        return text != null ? text : new UUID(highBits, lowBits).toString();
    }

    private static @Nullable PackedKey parseUuid(String key) {
        if (key.length() != UUID_LENGTH) {
            return null;
        }
        byte[] characters = key.getBytes(StandardCharsets.ISO_8859_1);
        return parseUuid(characters, 0, characters.length);
    }

    /** Returns the key in {@code text[start, start + length)}, or null unless it is a lower-case UUID. */
    public static @Nullable PackedKey parseUuid(byte[] text, int start, int length) {
        if (length != UUID_LENGTH
                || text[start + 8] != '-'
                || text[start + 13] != '-'
                || text[start + 18] != '-'
                || text[start + 23] != '-') {
            return null;
        }
        long first = parseGroups(text, start, start + 4);
        long second = parseGroups(text, start + 9, start + 14);
        long third = parseGroups(text, start + 19, start + 24);
        long fourth = parseGroups(text, start + 28, start + 32);
        return (first | second | third | fourth) < 0
                ? null
                : new PackedKey((first << Integer.SIZE) | second, (third << Integer.SIZE) | fourth, null);
    }

    /** Returns the value of two groups of four digits, or -1 if a digit is invalid. */
    private static long parseGroups(byte[] digits, int firstStart, int secondStart) {
        return LowerCaseHex.parseEightDigits(Integer.toUnsignedLong(LittleEndian.getInt(digits, firstStart))
                | ((long) LittleEndian.getInt(digits, secondStart) << Integer.SIZE));
    }
}
