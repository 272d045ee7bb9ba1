package io.sagaledger.gateway.json;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;

/** Formats RFC 3339 times in UTC without allocating. The date is recomputed only when the day changes. */
final class TimestampFormatter {
    private static final int MILLIS_PER_DAY = 86_400_000;

    /** Has the date of {@code cachedEpochDay}. */
    private final byte[] template = "1970-01-01T00:00:00.000Z".getBytes(StandardCharsets.US_ASCII);

    private long cachedEpochDay;

    /** Writes ASCII text to {@code target} from {@code start}, and returns its end. */
    int formatTimestamp(long epochMillis, byte[] target, int start) {
        long epochDay = Math.floorDiv(epochMillis, MILLIS_PER_DAY);
        if (epochDay != cachedEpochDay) {
            cacheDate(epochDay);
        }
        System.arraycopy(template, 0, target, start, template.length);
        int millisOfDay = (int) (epochMillis - epochDay * MILLIS_PER_DAY);
        putTwoDigits(target, start + 11, millisOfDay / 3_600_000);
        putTwoDigits(target, start + 14, millisOfDay / 60_000 % 60);
        putTwoDigits(target, start + 17, millisOfDay / 1_000 % 60);
        putTwoDigits(target, start + 20, millisOfDay / 10 % 100);
        target[start + 22] = (byte) ('0' + millisOfDay % 10);
        return start + template.length;
    }

    private void cacheDate(long epochDay) {
        cachedEpochDay = epochDay;
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        putTwoDigits(template, 0, date.getYear() / 100 % 100);
        putTwoDigits(template, 2, date.getYear() % 100);
        putTwoDigits(template, 5, date.getMonthValue());
        putTwoDigits(template, 8, date.getDayOfMonth());
    }

    private static void putTwoDigits(byte[] target, int start, int value) {
        target[start] = (byte) ('0' + value / 10);
        target[start + 1] = (byte) ('0' + value % 10);
    }
}
