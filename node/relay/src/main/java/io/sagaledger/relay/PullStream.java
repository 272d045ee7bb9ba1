package io.sagaledger.relay;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** One open stream of a participant: it numbers the lines, and keeps their batches until they are acknowledged. */
final class PullStream {
    private static final byte[] SEQUENCE_PREFIX = "{\"sequence\":".getBytes(StandardCharsets.US_ASCII);
    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 10;
    private static final long MAX_SPARE_FACTOR = 8;

    /** A batch is acknowledged with its last line. */
    record Entry(RelayedBatch batch, long lastSequence, long addedNanos) {}

    final long id;
    final int participantId;
    final long openedMillis;
    final StreamListener listener;
    boolean isWritable = true;

    // Together these are in the order of their sequences.
    private final ArrayDeque<Entry> overdueEntries = new ArrayDeque<>(0);
    private final ArrayDeque<Entry> recentEntries = new ArrayDeque<>();
    private final ArrayDeque<Entry> unwrittenEntries = new ArrayDeque<>();

    private ByteWriter unwrittenLines = new ByteWriter();
    private int recentWriteBytes;
    private long oldestUnwrittenNanos;
    private long lastSequence;
    private long writtenSequence;
    private long acknowledgedSequence;
    private long acknowledgedNanos = Long.MIN_VALUE;

    PullStream(long id, int participantId, long openedMillis, StreamListener listener) {
        this.id = id;
        this.participantId = participantId;
        this.openedMillis = openedMillis;
        this.listener = listener;
    }

    void addBatch(RelayedBatch batch, ByteReader text, long nowNanos) {
        oldestUnwrittenNanos = unwrittenEntries.isEmpty()
                ? batch.getSentNanos()
                : Math.min(oldestUnwrittenNanos, batch.getSentNanos());
        while (text.hasRemaining()) {
            int length = text.readCount();
            unwrittenLines.writeRaw(SEQUENCE_PREFIX, 0, SEQUENCE_PREFIX.length);
            writeDigits(++lastSequence);
            unwrittenLines.writeByte(',');
            // Skips the line's opening brace.
            unwrittenLines.writeRaw(text.getArray(), text.skipBytes(length) + 1, length - 1);
        }
        unwrittenEntries.add(new Entry(batch, lastSequence, nowNanos));
    }

    private void writeDigits(long number) {
        if (number >= 10) {
            writeDigits(number / 10);
        }
        unwrittenLines.writeByte('0' + (int) (number % 10));
    }

    int getUnwrittenBytes() {
        return unwrittenLines.size();
    }

    boolean hasExpiredLines(long nowNanos) {
        return !unwrittenEntries.isEmpty() && nowNanos - oldestUnwrittenNanos >= Relay.MAX_WAIT_NANOS;
    }

    void writeLines() {
        byte[] lines = unwrittenLines.toByteArray();
        writtenSequence = lastSequence;
        recentEntries.addAll(unwrittenEntries);
        clearUnwrittenLines();
        listener.onLines(lines);
    }

    /** Takes back the sequences of the unwritten lines, so that the stream has no gap. */
    void dropUnwrittenLines(Consumer<Entry> onDropped) {
        lastSequence = writtenSequence;
        unwrittenEntries.forEach(onDropped);
        clearUnwrittenLines();
    }

    private void clearUnwrittenLines() {
        unwrittenEntries.clear();
        recentWriteBytes = Math.max(recentWriteBytes, unwrittenLines.size());
        unwrittenLines.clear();
    }

    /** Frees a buffer that is much larger than the writes since the previous call needed. */
    void shrinkBuffer() {
        if (unwrittenLines.isEmpty()
                && unwrittenLines.getArray().length
                        > Math.max(MAX_IDLE_BUFFER_BYTES, MAX_SPARE_FACTOR * recentWriteBytes)) {
            unwrittenLines = new ByteWriter(MAX_IDLE_BUFFER_BYTES);
        }
        recentWriteBytes = 0;
    }

    /** Returns false, and acknowledges nothing, if {@code sequence} has not been written. */
    boolean tryAcknowledge(long sequence, long nowNanos, Consumer<Entry> onAcknowledged) {
        if (sequence > writtenSequence) {
            return false;
        }
        acknowledgedNanos = sequence > acknowledgedSequence ? nowNanos : acknowledgedNanos;
        acknowledgedSequence = Math.max(acknowledgedSequence, sequence);
        for (ArrayDeque<Entry> entries : List.of(overdueEntries, recentEntries)) {
            while (!entries.isEmpty() && entries.element().lastSequence() <= sequence) {
                onAcknowledged.accept(entries.remove());
            }
        }
        return true;
    }

    /** Marks none while the participant acknowledges, because repetitions would put it further behind. */
    void markOverdueEntries(long nowNanos, Consumer<Entry> onOverdue) {
        while (isSilent(nowNanos)
                && !recentEntries.isEmpty()
                && nowNanos - recentEntries.element().addedNanos() >= Relay.REPEAT_DELAY_NANOS) {
            overdueEntries.add(recentEntries.remove());
            onOverdue.accept(overdueEntries.getLast());
        }
    }

    boolean isStalled(long nowNanos) {
        return hasEntryFrom(nowNanos - Relay.REPEAT_DELAY_NANOS);
    }

    /** A participant that is only behind is not silent. */
    boolean isSilent(long nowNanos) {
        return isStalled(nowNanos) && acknowledgedNanos <= nowNanos - Relay.REPEAT_DELAY_NANOS;
    }

    boolean hasEntryFrom(long timeNanos) {
        Entry oldest = overdueEntries.isEmpty() ? recentEntries.peek() : overdueEntries.peek();
        return oldest != null && oldest.addedNanos() <= timeNanos;
    }

    long getUnacknowledgedCount() {
        return lastSequence - acknowledgedSequence;
    }

    void dropAllEntries(Consumer<Entry> onDropped) {
        overdueEntries.forEach(onDropped);
        recentEntries.forEach(onDropped);
        dropUnwrittenLines(onDropped);
    }
}
