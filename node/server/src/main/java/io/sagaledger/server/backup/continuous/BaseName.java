package io.sagaledger.server.backup.continuous;

import io.sagaledger.replica.cut.BackupPosition;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Identifies a base: a shard's checkpoint and history after the entry {@code index}. It can restore the cuts above {@code cutNumber}.
 *
 * @param uploadId random, because two uploads at one index can have different bytes and must not replace each other's parts
 */
record BaseName(long timeMillis, long index, long timeline, long cutNumber, long uploadId) {
    private static final long UPLOAD_ID_BOUND = 1_000_000_000_000L;

    static BaseName createAt(BackupPosition position) {
        return new BaseName(
                position.applied().timeMillis(),
                position.applied().index(),
                position.timeline(),
                position.cutNumber(),
                ThreadLocalRandom.current().nextLong(UPLOAD_ID_BOUND));
    }

    static Optional<BaseName> parseKey(String key) {
        return ObjectNames.parseNumbers(key, 5)
                .map(numbers -> new BaseName(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]));
    }

    String formatName() {
        return ObjectNames.formatNumbers(timeMillis, index, timeline, cutNumber, uploadId);
    }
}
