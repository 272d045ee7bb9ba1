package io.sagaledger.server.backup.continuous;

import io.sagaledger.replica.cut.BackupPosition;
import java.util.Optional;

/** Identifies a base: a shard's checkpoint and history after the entry {@code index}. It can restore the cuts above {@code cutNumber}. */
record BaseName(long timeMillis, long index, long timeline, long cutNumber) {
    static BaseName createAt(BackupPosition position) {
        return new BaseName(
                position.applied().timeMillis(), position.applied().index(), position.timeline(), position.cutNumber());
    }

    static Optional<BaseName> parseKey(String key) {
        return ObjectNames.parseNumbers(key, 4)
                .map(numbers -> new BaseName(numbers[0], numbers[1], numbers[2], numbers[3]));
    }

    String formatName() {
        return ObjectNames.formatNumbers(timeMillis, index, timeline, cutNumber);
    }
}
