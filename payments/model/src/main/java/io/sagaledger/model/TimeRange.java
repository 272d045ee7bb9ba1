package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** The log times from {@code fromMillis} to before {@code toMillis}. */
public record TimeRange(long fromMillis, long toMillis) {
    public static final TimeRange ALL = new TimeRange(0, Long.MAX_VALUE);

    /** A range that has ended by the client's clock may end slightly later by the cluster's. */
    public static final long MAX_CLIENT_CLOCK_LEAD_MILLIS = 2_000;

    private static final int MAX_YEAR = 9_999;
    private static final int NANOS_PER_MILLI = 1_000_000;

    public static TimeRange parseFields(RequestFields fields) {
        var range = new TimeRange(
                parseMillis(fields, Field.FROM, ALL.fromMillis), parseMillis(fields, Field.TO, ALL.toMillis));
        if (range.toMillis < range.fromMillis) {
            throw fields.createInvalidField(Field.TO, "must not be before from");
        }
        return range;
    }

    /** Rounds up, which keeps the result of each comparison with a whole millisecond. */
    public static long parseMillis(RequestFields fields, Field field, long defaultMillis) {
        if (!fields.hasValue(field)) {
            return defaultMillis;
        }
        OffsetDateTime time = parseTime(fields.getString(field));
        if (time == null || time.getYear() < 0 || time.getYear() > MAX_YEAR) {
            throw fields.createInvalidField(field, "must be an RFC 3339 time, such as 2027-01-31T00:00:00Z");
        }
        return Math.max(0, time.toInstant().plusNanos(NANOS_PER_MILLI - 1).toEpochMilli());
    }

    private static @Nullable OffsetDateTime parseTime(String text) {
        try {
            // Query decoding turns the unescaped plus sign of a UTC offset into a space.
            return Rfc3339.parseTime(text.replace(' ', '+'));
        } catch (DateTimeParseException _) {
            return null;
        }
    }

    /** Returns the log time from which no record can be added to this range, or 0 if the range is still open at {@code nowMillis}. */
    public long getMinLogTimeMillis(long nowMillis) {
        return toMillis <= nowMillis + MAX_CLIENT_CLOCK_LEAD_MILLIS ? toMillis : 0;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(fromMillis);
        writer.writeVarLong(toMillis);
    }

    public static TimeRange readFrom(ByteReader reader) {
        return new TimeRange(reader.readVarLong(), reader.readVarLong());
    }
}
