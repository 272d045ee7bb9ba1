package io.sagaledger.server.backup.continuous;

import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.ShardExport;
import io.sagaledger.replica.cut.BackupPosition;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A replica with a scripted log. Each entry is one second after the previous one, and its export is its applied index. */
final class FakeReplica implements ReplicaAccess {
    static final long START_MILLIS = Instant.parse("2027-01-08T23:59:55Z").toEpochMilli();

    private static final int CUT_COMMAND = 21;

    private final List<LogEntry> entries = new ArrayList<>();
    private long timeMillis = START_MILLIS;
    private long cutNumber;
    private long cutTimeMillis;
    private long evictedIndex;
    long timeline;
    long unarchivedBytes = 2;
    Map<String, Long> formerEndPages = Map.of();
    final Map<Long, Map<String, Long>> formerEndPagesByIndex = new HashMap<>();
    boolean owner = true;
    int exportCount;
    int openExportCount;

    FakeReplica() {
        appendEntry(new byte[0]);
    }

    void appendEntry(byte[] payload) {
        timeMillis += 1000;
        entries.add(new LogEntry(1 + timeline, entries.size() + 1, timeMillis, 0, payload));
    }

    /** Returns the time of the entry. */
    Instant appendCut(int newCutNumber) {
        appendEntry(new byte[] {CUT_COMMAND, 1, (byte) newCutNumber});
        cutNumber = newCutNumber;
        cutTimeMillis = timeMillis;
        return Instant.ofEpochMilli(timeMillis);
    }

    void advanceTime(Duration duration) {
        timeMillis += duration.toMillis();
    }

    void evictLog() {
        evictedIndex = entries.size();
    }

    List<LogEntry> getEntries() {
        return entries;
    }

    @Override
    public BackupPosition findUploaderPosition() {
        LogEntry last = entries.getLast();
        return owner
                ? new BackupPosition(
                        timeline,
                        new LogPosition(last.index(), last.term(), last.timeMillis()),
                        cutNumber,
                        cutTimeMillis,
                        unarchivedBytes,
                        formerEndPages)
                : null;
    }

    @Override
    public long countCommittedBytes(long afterIndex) {
        return entries.stream()
                .skip(afterIndex)
                .mapToLong(entry -> entry.payload().length)
                .sum();
    }

    @Override
    public List<LogEntry> findCommittedEntries(long afterIndex, long maxBytes) {
        if (afterIndex < evictedIndex) {
            return null;
        }
        long totalBytes = countCommittedBytes(afterIndex);
        return entries.stream()
                .skip(afterIndex)
                .takeWhile(entry ->
                        entry.index() == afterIndex + 1 || totalBytes - countCommittedBytes(entry.index()) <= maxBytes)
                .toList();
    }

    @Override
    public Export createExport() {
        BackupPosition position = findUploaderPosition();
        byte[] content = ("state at " + entries.size()).getBytes(StandardCharsets.UTF_8);
        formerEndPagesByIndex.put(position.applied().index(), formerEndPages);
        exportCount++;
        openExportCount++;
        return new Export() {
            @Override
            public BackupPosition getPosition() {
                return position;
            }

            @Override
            public long getSizeBytes(ShardExport.Part part) {
                return content.length;
            }

            @Override
            public InputStream openRange(ShardExport.Part part, long startOffset, long endOffset) {
                return new ByteArrayInputStream(content, (int) startOffset, (int) (endOffset - startOffset));
            }

            @Override
            public void close() {
                openExportCount--;
            }
        };
    }
}
