package io.sagaledger.cli.export;

import java.time.Instant;

/** Parses the API's times, such as {@code 2027-01-08T03:04:05.067Z}. Consecutive rows mostly share the minute, which it parses once. */
final class TimeParser {
    private static final int SECOND_INDEX = "2027-01-08T03:04:".length();
    private static final int MILLI_INDEX = SECOND_INDEX + "05.".length();

    private String minutePrefix = "1970-01-01T00:00:";
    private long minuteMillis;

    long parseMillis(String text) {
        if (!text.startsWith(minutePrefix)) {
            minutePrefix = text.substring(0, SECOND_INDEX);
            minuteMillis = Instant.parse(minutePrefix + "00Z").toEpochMilli();
        }
        return minuteMillis
                + 1_000L * Integer.parseInt(text, SECOND_INDEX, MILLI_INDEX - 1, 10)
                + Integer.parseInt(text, MILLI_INDEX, MILLI_INDEX + 3, 10);
    }
}
