package io.sagaledger.approval;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Parses RFC 3339 times. {@link Instant#parse} costs more than the rest of a line, so it runs once per minute. Not thread-safe. */
final class DeadlineParser {
    private static final int SECOND_START = "2027-01-09T10:00:".length();
    private static final int FRACTION_START = "2027-01-09T10:00:07.".length();
    private static final int ZONE_START = "2027-01-09T10:00:07.000".length();

    private String cachedMinute = "1970-01-01T00:00:";
    private long cachedMinuteMillis;

    /** Returns Unix milliseconds, or throws a {@code DateTimeParseException} or a {@link NumberFormatException}. */
    long parseMillis(String text) {
        if (text.length() != ZONE_START + 1
                || text.charAt(FRACTION_START - 1) != '.'
                || text.charAt(ZONE_START) != 'Z') {
            return Instant.parse(text).toEpochMilli();
        }
        if (!text.startsWith(cachedMinute)) {
            cachedMinuteMillis =
                    Instant.parse(text.substring(0, SECOND_START) + "00Z").toEpochMilli();
            cachedMinute = text.substring(0, SECOND_START);
        }
        return cachedMinuteMillis
                + TimeUnit.SECONDS.toMillis(Integer.parseUnsignedInt(text, SECOND_START, FRACTION_START - 1, 10))
                + Integer.parseUnsignedInt(text, FRACTION_START, ZONE_START, 10);
    }
}
