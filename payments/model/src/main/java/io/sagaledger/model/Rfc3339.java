package io.sagaledger.model;

import java.time.OffsetDateTime;
import java.util.regex.Pattern;

/** Parses RFC 3339 times, including the two forms that {@link OffsetDateTime#parse} refuses. */
public final class Rfc3339 {
    private static final Pattern LEAP_SECOND = Pattern.compile(":60(\\.\\d+)?(?=[Zz+-])");
    /** Captures eight digits of a fraction of ten or more, and the first later digit that is not zero. */
    private static final Pattern LONG_FRACTION = Pattern.compile("(\\.\\d{8})(?=\\d\\d)0*([1-9]?)\\d*");

    private Rfc3339() {}

    /** A leap second or a fraction beyond nanoseconds becomes a time that compares alike with every whole millisecond. */
    public static OffsetDateTime parseTime(String text) {
        String withoutLeapSecond = LEAP_SECOND.matcher(text).replaceFirst(":59.999999999");
        return OffsetDateTime.parse(LONG_FRACTION.matcher(withoutLeapSecond).replaceFirst("$1$2"));
    }
}
