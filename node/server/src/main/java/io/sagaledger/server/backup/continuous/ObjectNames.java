package io.sagaledger.server.backup.continuous;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The last part of a key: numbers that are joined by hyphens. Names sort by time and then by log index. */
final class ObjectNames {
    private static final Pattern NAME = Pattern.compile("[0-9]{1,18}(-[0-9]{1,18})*");

    private static final Pattern OBJECT_KEY =
            Pattern.compile("backup/(bases/%1$s%2$s|parts/%1$s%2$s\\.(checkpoint|history)-[0-9]+|logs/%1$s[0-9-]+/%2$s)"
                    .formatted("[^/]+/shard-[0-9]+/", "[0-9]{1,18}(-[0-9]{1,18}){4}"));

    private ObjectNames() {}

    static String formatNumbers(long timeMillis, long index, long... others) {
        return String.format(Locale.ROOT, "%013d-%013d", timeMillis, index)
                + LongStream.of(others).mapToObj(number -> "-" + number).collect(Collectors.joining());
    }

    /** Returns nothing for a foreign object. */
    static Optional<long[]> parseNumbers(String key, int expectedCount) {
        return Optional.of(key.substring(key.lastIndexOf('/') + 1))
                .filter(NAME.asMatchPredicate())
                .map(name ->
                        Stream.of(name.split("-")).mapToLong(Long::parseLong).toArray())
                .filter(numbers -> numbers.length == expectedCount);
    }

    /** Returns whether {@code key} names a base, a part of one, or a log object. */
    static boolean isObjectKey(String key) {
        return OBJECT_KEY.matcher(key).matches();
    }

    /** Returns the first number of the name of a base or log object. */
    static long parseTimeMillis(String key) {
        int start = key.lastIndexOf('/') + 1;
        return Long.parseLong(key.substring(start, key.indexOf('-', start)));
    }
}
