package io.sagaledger.gateway.json;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/** Formats RFC 3339 times in UTC without allocating. The date is recomputed only when the day changes. */
final class TimestampFormatter {
    private static final int MILLIS_PER_DAY = 86_400_000;

    private final byte[] text = "1970-01-01T00:00:00.000Z".getBytes(StandardCharsets.US_ASCII);
    private long cachedEpochDay;

    /** Returns ASCII text that is valid until the next call. */
    byte[] formatTimestamp(long epochMillis) {
        long epochDay = Math.floorDiv(epochMillis, MILLIS_PER_DAY);
        if (epochDay != cachedEpochDay) {
            cachedEpochDay = epochDay;
            LocalDate date = LocalDate.ofEpochDay(epochDay);
            putDigits(0, 4, date.getYear());
            putDigits(5, 2, date.getMonthValue());
            putDigits(8, 2, date.getDayOfMonth());
        }
        int millisOfDay = Math.floorMod(epochMillis, MILLIS_PER_DAY);
        putDigits(11, 2, millisOfDay / 3_600_000);
        putDigits(14, 2, millisOfDay / 60_000 % 60);
        putDigits(17, 2, millisOfDay / 1_000 % 60);
        putDigits(20, 3, millisOfDay % 1_000);
        return text;
    }

    private void putDigits(int offset, int digitCount, int value) {
        int remaining = value;
        for (int index = offset + digitCount - 1; index >= offset; index--) {
            text[index] = (byte) ('0' + remaining % 10);
            remaining /= 10;
        }
    }
}
