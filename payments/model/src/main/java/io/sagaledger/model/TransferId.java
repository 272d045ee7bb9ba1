package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a saga, deposit or withdrawal. It contains the hash of the idempotency key, so one index serves lookups by key and by id.
 *
 * @param sequence unique within {@code shard}, from 1
 */
public record TransferId(int shard, long sequence, long keyHash) {

    private static final char SEPARATOR = '-';
    private static final int MAX_SHARD_DIGITS = 7;
    private static final int MAX_SEQUENCE_DIGITS = 15;
    private static final int HASH_DIGITS = 16;
    private static final int MAX_API_BYTES = 3 * HASH_DIGITS + 2;

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeVarLong(sequence);
        writer.writeLong(keyHash);
    }

    public static TransferId readFrom(ByteReader reader) {
        return new TransferId(reader.readVarInt(), reader.readVarLong(), reader.readLong());
    }

    /** Returns the public form: the three components in lower-case hexadecimal, such as {@code 2a-1f4-09c3e1d27b6a5f80}. */
    public String toApiString() {
        byte[] text = new byte[MAX_API_BYTES];
        return new String(text, 0, formatApiBytes(text, 0), StandardCharsets.ISO_8859_1);
    }

    /** Writes the public form to {@code target}, which must have 50 bytes from {@code start}, and returns its end. */
    public int formatApiBytes(byte[] target, int start) {
        int shardEnd = LowerCaseHex.formatNumber(shard, 1, target, start);
        target[shardEnd] = SEPARATOR;
        int sequenceEnd = LowerCaseHex.formatNumber(sequence, 1, target, shardEnd + 1);
        target[sequenceEnd] = SEPARATOR;
        return LowerCaseHex.formatNumber(keyHash, HASH_DIGITS, target, sequenceEnd + 1);
    }

    /** Returns the id for which {@link #toApiString()} gives exactly {@code text}, or null if there is none. */
    public static @Nullable TransferId parse(String text) {
        int shardEnd = text.indexOf(SEPARATOR);
        int sequenceEnd = text.indexOf(SEPARATOR, shardEnd + 1);
        if (!isCanonicalNumber(text, 0, shardEnd, MAX_SHARD_DIGITS)
                || !isCanonicalNumber(text, shardEnd + 1, sequenceEnd, MAX_SEQUENCE_DIGITS)
                || text.length() != sequenceEnd + 1 + HASH_DIGITS
                || !isLowerCaseHex(text, sequenceEnd + 1, text.length())) {
            return null;
        }
        return new TransferId(
                HexFormat.fromHexDigits(text, 0, shardEnd),
                HexFormat.fromHexDigitsToLong(text, shardEnd + 1, sequenceEnd),
                HexFormat.fromHexDigitsToLong(text, sequenceEnd + 1, text.length()));
    }

    private static boolean isCanonicalNumber(String text, int start, int end, int maxDigits) {
        int digitCount = end - start;
        return digitCount >= 1
                && digitCount <= maxDigits
                && (digitCount == 1 || text.charAt(start) != '0')
                && isLowerCaseHex(text, start, end);
    }

    private static boolean isLowerCaseHex(String text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (!LowerCaseHex.isDigit(text.charAt(index))) {
                return false;
            }
        }
        return true;
    }
}
