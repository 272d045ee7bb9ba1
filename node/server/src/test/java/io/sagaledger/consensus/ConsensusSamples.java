package io.sagaledger.consensus;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.server.adapter.SystemClock;
import io.sagaledger.server.format.GoldenFile;
import io.sagaledger.server.format.SampleGenerator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Gives {@code GoldenBytesTest} the package-private formats of consensus. */
public final class ConsensusSamples {
    private ConsensusSamples() {}

    public static void addMessages(GoldenFile golden) {
        golden.addSamples(
                SampleGenerator.streamVariants(Message.class), MessageCodec::writeMessage, MessageCodec::readMessage);
        golden.addSamples(Stream.of(ReplicaSummary.class), ReplicaSummary::writeTo, ReplicaSummary::readFrom);
    }

    public static void addWalRecords(GoldenFile golden) {
        for (WalRecordType type : WalRecordType.values()) {
            WalAppender appender = new WalAppender(
                    new GoldenWalWriter(golden, type.name()), new NodeTime(new SystemClock(OptionalLong.empty())));
            getAppendAction(type).accept(appender);
        }
        var levelFourAppender = new WalAppender(
                new GoldenWalWriter(golden, "HARD_STATES/announced"),
                new NodeTime(new SystemClock(OptionalLong.empty())));
        levelFourAppender.appendHardStates(List.of(new HardState(
                7,
                new int[] {0, 1, 2, 3, 4},
                3,
                NodeIds.NONE,
                Incarnations.INITIAL,
                DiskState.LOST,
                0,
                new Announcement(9, true))));
    }

    private static Consumer<WalAppender> getAppendAction(WalRecordType type) {
        SampleGenerator samples = SampleGenerator.FULL;
        return switch (type) {
            case ENTRY ->
                wal -> wal.appendEntry(
                        7, new EntryId(2, 40), new LogEntry(3, 41, 1_700_000_000_000L, 4, new byte[] {5, 6}));
            case HARD_STATES ->
                wal -> wal.appendHardStates(List.of(removeExtensions(samples.createSample(HardState.class))));
            case RECOVERY_ID -> wal -> wal.appendRecoveryId(7);
            case LOG_RESET -> wal -> wal.appendLogReset(7, new EntryId(2, 40));
            case GROUP_REMOVAL -> wal -> wal.appendGroupRemoval(7);
            case COMMIT_RECORDS -> wal -> wal.appendCommitRecords(List.of(samples.createSample(CommitRecord.class)));
        };
    }

    private static HardState removeExtensions(HardState state) {
        var writer = new ByteWriter();
        state.incarnations().writeValues(writer);
        return new HardState(
                state.group(),
                state.members(),
                state.term(),
                state.votedSite(),
                Incarnations.readValues(new ByteReader(writer.toByteArray())),
                state.diskState(),
                state.checkpointIndex(),
                null);
    }

    private record GoldenWalWriter(GoldenFile golden, String name) implements WalWriter {
        @Override
        public long appendRecord(byte[] header, byte[] payload) {
            golden.addBytes(
                    name,
                    ByteBuffer.allocate(header.length + payload.length)
                            .put(header)
                            .put(payload)
                            .array());
            return 1;
        }

        @Override
        public void requestSync() {}

        @Override
        public void releaseBefore(long position) {}
    }
}
