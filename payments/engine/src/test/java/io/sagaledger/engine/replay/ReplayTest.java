package io.sagaledger.engine.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies the logs that the releases committed. Replicas upgrade at different log positions, so an entry of a released level must give the
 * history records and channel messages that it gave then.
 */
class ReplayTest {
    private static final int GROUP_COUNT = 4;

    static Stream<Arguments> listLogs() {
        return Stream.of(
                        List.of("level1-replay.zip:/"),
                        List.of("level1-replay.zip:/", "level2-replay.zip:/upgraded"),
                        List.of("level2-replay.zip:/recovered"),
                        List.of("level1-replay.zip:/", "level2-replay.zip:/upgraded", "level3-replay.zip:/upgraded"),
                        List.of("level3-replay.zip:/recovered"),
                        List.of(
                                "level1-replay.zip:/",
                                "level2-replay.zip:/upgraded",
                                "level3-replay.zip:/upgraded",
                                "level4-replay.zip:/upgraded"),
                        List.of("level4-replay.zip:/recovered"),
                        List.of(
                                "level1-replay.zip:/",
                                "level2-replay.zip:/upgraded",
                                "level3-replay.zip:/upgraded",
                                "level4-replay.zip:/upgraded",
                                "level5-replay.zip:/upgraded"),
                        List.of("level5-replay.zip:/recovered"))
                .flatMap(parts -> IntStream.range(0, GROUP_COUNT).mapToObj(shard -> Arguments.of(parts, shard)));
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void reproducesOutputsFromEmptyState(List<String> parts, int shard) throws IOException {
        Transcript transcript = Transcript.readFrom(parts, shard);

        checkEntries(new ReplayedShard(transcript), transcript, 0);
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void reproducesOutputsAndFinalStateFromEverySnapshot(List<String> parts, int shard) throws IOException {
        Transcript transcript = Transcript.readFrom(parts, shard);

        checkSnapshots(transcript, transcript.snapshots());
    }

    /** A node can write a checkpoint while it replays an older level, and then restart. */
    @ParameterizedTest
    @MethodSource("listLogs")
    void reproducesOutputsAndFinalStateFromEveryRewrittenSnapshot(List<String> parts, int shard) throws IOException {
        Transcript transcript = Transcript.readFrom(parts, shard);

        checkSnapshots(
                transcript,
                transcript.snapshots().stream()
                        .map(stored -> new Transcript.Snapshot(
                                stored.lastEntry(),
                                stored.nextOffset(),
                                new ReplayedShard(transcript, stored).takeSnapshot()))
                        .toList());
    }

    /** A checkpoint of a replayed level has no version of its own, so it must keep the released layout. */
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "3, 3", "4, 0", "4, 1", "4, 2", "4, 3", "5, 0", "5, 1", "5, 2", "5, 3"})
    void writesSnapshotsWithReleasedBytes(int level, int shard) throws IOException {
        Transcript transcript = Transcript.readFrom(List.of("level%d-replay.zip:/recovered".formatted(level)), shard);
        ReplayedShard replayed = new ReplayedShard(transcript);
        int appliedCount = 0;

        assertThat(transcript.snapshots()).hasSizeGreaterThan(5);
        for (Transcript.Snapshot stored : transcript.snapshots()) {
            while (appliedCount < stored.lastEntry().index()) {
                replayed.applyEntry(transcript.entries().get(appliedCount++));
            }
            assertThat(replayed.takeSnapshot())
                    .as("snapshot at index=%d", appliedCount)
                    .containsExactlyElementsOf(stored.chunks());
        }
    }

    /** The last entry has a ninth unsettled transfer of the largest amount, at which 0.3.0 halts, and then a transfer of 1. */
    @Test
    void continuesLogAtWhichReleaseHalted() throws IOException {
        long maxAmount = (1L << 53) - 1;
        Transcript transcript = Transcript.readFrom(List.of("level3-halted.zip:/"), 0);
        Transcript.Entry lastEntry = transcript.entries().removeLast();
        ReplayedShard shard = new ReplayedShard(transcript);
        checkEntries(shard, transcript, 0);

        shard.applyEntry(lastEntry);

        assertThat(shard.getFirstAccountAmounts()).containsExactly(maxAmount - 1, 8 * maxAmount + 1);
    }

    private static void checkSnapshots(Transcript transcript, List<Transcript.Snapshot> snapshots) {
        ReplayedShard reference = new ReplayedShard(transcript);
        checkEntries(reference, transcript, 0);
        List<Object> expectedState = reference.upgradeAndDescribeState();

        assertThat(snapshots).hasSizeGreaterThan(5);
        for (Transcript.Snapshot snapshot : snapshots) {
            int startIndex = (int) snapshot.lastEntry().index();
            ReplayedShard restored = new ReplayedShard(transcript, snapshot);
            checkEntries(restored, transcript, startIndex);
            assertThat(restored.upgradeAndDescribeState())
                    .as("final state from startIndex=%d", startIndex)
                    .containsExactlyElementsOf(expectedState);
        }
    }

    /** Applies the entries after {@code startIndex}, and compares the outputs of each. */
    private static void checkEntries(ReplayedShard shard, Transcript transcript, int startIndex) {
        for (Transcript.Entry entry :
                transcript.entries().subList(startIndex, transcript.entries().size())) {
            Transcript.Outputs outputs = shard.applyEntry(entry);
            String description = "entry index=" + entry.index() + " from startIndex=" + startIndex;
            assertThat(outputs.records())
                    .as(description)
                    .isEqualTo(entry.outputs().records());
            assertThat(outputs.messages())
                    .as(description)
                    .isEqualTo(entry.outputs().messages());
        }
    }
}
