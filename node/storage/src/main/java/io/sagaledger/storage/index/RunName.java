package io.sagaledger.storage.index;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The file name of a run: the history range whose keys it holds, and a number that no other run of the shard has. */
record RunName(OffsetRange range, long number) {
    static final String PREFIX = "index-";

    private static final Pattern FORMAT = Pattern.compile(PREFIX + "([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,18})");

    /** Returns null for any other name, such as that of an unfinished run. */
    static @Nullable RunName parse(String fileName) {
        Matcher matcher = FORMAT.matcher(fileName);
        if (!matcher.matches()) {
            return null;
        }
        OffsetRange range = new OffsetRange(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
        return new RunName(range, Long.parseLong(matcher.group(3)));
    }

    String toFileName() {
        return PREFIX + range.start() + "-" + range.end() + "-" + number;
    }
}
