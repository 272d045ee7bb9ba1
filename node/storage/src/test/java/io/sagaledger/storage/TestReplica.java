package io.sagaledger.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A deterministic state machine on a node's store. Log entry {@code n} appends one plain and one indexed record, and the state
 * is the list of the plain records' offsets.
 */
final class TestReplica {
    private static final int OFFSETS_PER_CHUNK = 64;

    final TestNode node;
    List<Long> offsets;

    /** The level that its checkpoints declare, or 0 for none. */
    int featureLevel;

    /** The term of its checkpoints. */
    long term = 1;

    /** From this entry on, most records also have a row. */
    private final int firstRowEntry;

    TestReplica(TestNode node) {
        this(node, Integer.MAX_VALUE);
    }

    TestReplica(TestNode node, int firstRowEntry) {
        this.node = node;
        this.firstRowEntry = firstRowEntry;
        loadCheckpoint();
    }

    static long getKeyHash(long entry) {
        return entry * 31;
    }

    /** Every 50th record spans several pages, and a few are empty. */
    static byte[] createContent(int entry) {
        byte[] content = new byte[entry % 50 == 7 ? 2500 : entry % 97];
        new SplittableRandom(entry).nextBytes(content);
        return content;
    }

    static ByteWriter createRecord(byte[] content) {
        ByteWriter record = new ByteWriter();
        record.writeRaw(content, 0, content.length);
        return record;
    }

    static byte[] getBytes(ByteReader reader) {
        return Arrays.copyOfRange(
                reader.getArray(), reader.getPosition(), reader.getPosition() + reader.getRemaining());
    }

    void loadCheckpoint() {
        offsets = Objects.requireNonNullElseGet(node.store.loadCheckpoint(TestReplica::restoreOffsets), ArrayList::new);
    }

    void applyEntries(int endEntry) {
        for (int entry = offsets.size(); entry < endEntry; entry++) {
            ByteWriter record = createRecord(createContent(entry));
            node.cluster.recordTime(createContent(entry));
            long[] row = createRow(entry);
            offsets.add(node.store.appendRecord(record));
            if (row.length == 0) {
                node.store.appendIndexed(getKeyHash(entry), record);
            } else {
                node.store.appendIndexedRow(getKeyHash(entry), 1 + entry % 2, row, row.length, createContent(entry));
            }
        }
    }

    private long[] createRow(int entry) {
        return new SplittableRandom(entry)
                .longs(entry < firstRowEntry ? 0 : entry % 5, 0, 1000)
                .toArray();
    }

    /** Probes once, as an owner does, and waits until the filters are cached. */
    void loadFilters() {
        node.store.mightContain(0);
        node.cluster.drainEvents();
    }

    /** Returns whether the checkpoint was reported as durable. */
    boolean writeCheckpoint() {
        List<Long> state = List.copyOf(offsets);
        Snapshot snapshot = sink -> {
            if (featureLevel > 0) {
                sink.accept(createRecord(new byte[] {0, 0, (byte) featureLevel}));
            }
            for (int start = 0; start < state.size(); start += OFFSETS_PER_CHUNK) {
                ByteWriter chunk = new ByteWriter();
                state.subList(start, Math.min(state.size(), start + OFFSETS_PER_CHUNK))
                        .forEach(chunk::writeLong);
                sink.accept(chunk);
            }
        };
        AtomicBoolean durable = new AtomicBoolean();
        node.store.writeCheckpoint(
                new LogPosition(state.size(), term, node.cluster.logTimeMillis), snapshot, () -> durable.set(true));
        return node.waitUntil(durable::get);
    }

    /** Returns a holder that is set to whether the installation succeeded. */
    AtomicReference<Boolean> startInstallation(int sourceNode) {
        AtomicReference<Boolean> outcome = new AtomicReference<>();
        Consumer<List<Long>> onInstalled = state -> {
            offsets = state;
            outcome.set(true);
        };
        node.store.installSnapshot(
                sourceNode, offsets.size(), TestReplica::restoreOffsets, onInstalled, () -> outcome.set(false));
        return outcome;
    }

    boolean installSnapshot(int sourceNode) {
        AtomicReference<Boolean> outcome = startInstallation(sourceNode);
        return node.waitUntil(() -> outcome.get() != null) && outcome.get();
    }

    /** Returns the result of {@code task}, or nothing if the read failed. */
    <T> Optional<T> readHistory(Function<HistoryReader, T> task) {
        AtomicReference<Optional<T>> outcome = new AtomicReference<>();
        node.store.readHistory(task, result -> outcome.set(Optional.of(result)), () -> outcome.set(Optional.empty()));
        node.cluster.runUntil(() -> outcome.get() != null);
        return outcome.get();
    }

    /** Throws on a wrong answer, and returns false if storage reported damage instead of answering. */
    boolean isHistoryReadable(int firstEntry) {
        for (int entry = firstEntry; entry < offsets.size(); entry++) {
            assertThat(node.store.mightContain(getKeyHash(entry))).isTrue();
        }
        return areRecordsReadable(firstEntry);
    }

    /** Like {@link #isHistoryReadable}, for records whose keys may have expired. */
    boolean areRecordsReadable(int firstEntry) {
        return readHistory(reader -> {
                    for (int entry = firstEntry; entry < offsets.size(); entry++) {
                        List<HistoryRecord> found = reader.findByKeyHash(getKeyHash(entry));
                        if (found.size() != 1
                                || !Arrays.equals(found.getFirst().row(), createRow(entry))
                                || !Arrays.equals(getBytes(found.getFirst().content()), createContent(entry))
                                || !Arrays.equals(
                                        getBytes(reader.readRecord(offsets.get(entry))
                                                .content()),
                                        createContent(entry))) {
                            throw new AssertionError(
                                    "wrong records for entry=%d, foundCount=%d".formatted(entry, found.size()));
                        }
                    }
                    assertThat(reader.findByKeyHash(getKeyHash(offsets.size()))).isEmpty();
                    return true;
                })
                .isPresent();
    }

    void verifyRecords() {
        assertThat(areRecordsReadable(0))
                .as("records readable; warnings=%s", node.warnings)
                .isTrue();
    }

    void verifyHistory() {
        assertThat(isHistoryReadable(0))
                .as("history readable; warnings=%s", node.warnings)
                .isTrue();
    }

    static List<Long> restoreOffsets(LogPosition position, Supplier<ByteReader> chunks) {
        List<Long> state = new ArrayList<>();
        while (state.size() < position.index()) {
            ByteReader chunk = chunks.get();
            // The chunk with the level is shorter than an offset.
            while (chunk.getRemaining() >= Long.BYTES) {
                state.add(chunk.readLong());
            }
        }
        return state;
    }
}
