package io.sagaledger.server.backup.continuous;

import java.util.Optional;

/**
 * Identifies a {@link LogObject}.
 *
 * @param timeMillis the log time of the last entry
 * @param cutNumber a cut that the shard has reached by the last entry
 * @param sizeBytes the size in a listing; not a part of the name
 */
record LogName(long timeMillis, long lastIndex, long timeline, long cutNumber, long firstIndex, long sizeBytes) {
    static Optional<LogName> parseKey(String key, long sizeBytes) {
        return ObjectNames.parseNumbers(key, 5)
                .map(numbers -> new LogName(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], sizeBytes));
    }

    String formatName() {
        return ObjectNames.formatNumbers(timeMillis, lastIndex, timeline, cutNumber, firstIndex);
    }
}
