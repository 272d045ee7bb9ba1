package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's history that an export has yet to read. Histories are equal on all replicas, so it is valid at any site.
 *
 * @param offset in an export of balances, this and {@code endOffset} count accounts from 1
 * @param checksum that of the records before {@code offset}, which differs in another cluster and after a loss of those records
 */
public record ExportCursor(long offset, long endOffset, int checksum) {
    private static final Pattern FORMAT = Pattern.compile("([0-9a-f]{1,15})-([0-9a-f]{1,15})-([0-9a-f]{8})");

    /** Returns null unless {@code text} has the form of {@link #toApiString}. */
    public static @Nullable ExportCursor parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        var cursor = new ExportCursor(
                HexFormat.fromHexDigitsToLong(matcher.group(1)),
                HexFormat.fromHexDigitsToLong(matcher.group(2)),
                HexFormat.fromHexDigits(matcher.group(3)));
        return cursor.offset > 0 && cursor.offset < cursor.endOffset ? cursor : null;
    }

    public String toApiString() {
        return "%x-%x-%08x".formatted(offset, endOffset, checksum);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(offset);
        writer.writeVarLong(endOffset);
        writer.writeInt(checksum);
    }

    public static ExportCursor readFrom(ByteReader reader) {
        return new ExportCursor(reader.readVarLong(), reader.readVarLong(), reader.readInt());
    }
}
