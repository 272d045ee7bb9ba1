package io.sagaledger.storage.archive;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Decides which reads of all replicas of a node may use the archive's threads and heap. A participant may run only as many as remain
 * free, and the one that runs the fewest is next. Thread-safe.
 */
final class ReadScheduler {
    /** The methods run on any thread, under the scheduler's lock. */
    interface Read {
        int getParticipantId();

        void startRead();

        /** Returns whether the replica is closed, and so will never call {@link #removeRead}. */
        boolean isAbandoned();
    }

    private record ParticipantReads(SequencedSet<Read> queued, Set<Read> running) {}

    private final int maxRunningCount;
    private long successCount;

    /** The participant that started a read least recently is first. */
    private final SequencedMap<Integer, ParticipantReads> readsByParticipantId = new LinkedHashMap<>();

    ReadScheduler(int maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
    }

    synchronized void addRead(Read read) {
        readsByParticipantId
                .computeIfAbsent(
                        read.getParticipantId(),
                        _ -> new ParticipantReads(new LinkedHashSet<>(), new LinkedHashSet<>()))
                .queued()
                .add(read);
        startReads();
    }

    /** Returns false if {@code read} has already started. */
    synchronized boolean tryCancelRead(Read read) {
        ParticipantReads reads = readsByParticipantId.get(read.getParticipantId());
        return reads != null && reads.queued().remove(read);
    }

    /** Reports the end of a started read. */
    synchronized void removeRead(Read read) {
        ParticipantReads reads = readsByParticipantId.get(read.getParticipantId());
        if (reads != null) {
            reads.running().remove(read);
        }
        startReads();
    }

    synchronized void recordSuccess() {
        successCount++;
    }

    /** Returns how many reads the archive has answered, which tells a long queue from a store that hangs. */
    synchronized long getSuccessCount() {
        return successCount;
    }

    synchronized void removeAbandonedReads() {
        for (ParticipantReads reads : readsByParticipantId.values()) {
            if (reads.running().removeIf(Read::isAbandoned)) {
                reads.queued().removeIf(Read::isAbandoned);
            }
        }
        startReads();
    }

    private void startReads() {
        readsByParticipantId
                .values()
                .removeIf(reads -> reads.queued().isEmpty() && reads.running().isEmpty());
        while (true) {
            int freeCount = maxRunningCount
                    - readsByParticipantId.values().stream()
                            .mapToInt(reads -> reads.running().size())
                            .sum();
            Map.Entry<Integer, ParticipantReads> next = readsByParticipantId.entrySet().stream()
                    .filter(entry -> !entry.getValue().queued().isEmpty())
                    .min(Comparator.comparingInt(
                            entry -> entry.getValue().running().size()))
                    .orElse(null);
            if (next == null || next.getValue().running().size() >= freeCount) {
                return;
            }
            Read read = next.getValue().queued().removeFirst();
            next.getValue().running().add(read);
            readsByParticipantId.putLast(next.getKey(), next.getValue());
            read.startRead();
        }
    }
}
