package io.sagaledger.engine.level1;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.ApplyObserver;
import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Sharding;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Applies the logs that the level 1 release committed. Replicas upgrade at different log positions, so a level 1 entry must give the history
 * records and channel messages that it gave then. docs/storage-format.md describes the fixture.
 */
class Level1ReplayTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/level1-replay.zip");
    private static final HexFormat HEX = HexFormat.of();
    private static final String EMPTY_FIELD = "-";

    /** A log entry with the transcript lines of its outputs. */
    private record RecordedEntry(LogEntry entry, List<String> records, List<String> messages) {}

    private record RecordedSnapshot(LogPosition position, long nextOffset, List<byte[]> chunks) {}

    private record Transcript(MachineConfig config, List<RecordedEntry> entries, List<RecordedSnapshot> snapshots) {}

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void reproducesHistoryAndMessagesFromEmptyState(int shard) throws IOException {
        Transcript transcript = readTranscript(shard);

        new ReplayedShard(transcript.config()).checkEntries(transcript.entries());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void reproducesHistoryMessagesAndStateHashFromEverySnapshot(int shard) throws IOException {
        Transcript transcript = readTranscript(shard);
        ReplayedShard reference = new ReplayedShard(transcript.config());
        reference.checkEntries(transcript.entries());

        reference.state.getMachine().activateFeatureLevel(2);
        assertThat(transcript.snapshots()).hasSizeGreaterThan(5);
        for (RecordedSnapshot snapshot : transcript.snapshots()) {
            ReplayedShard restored = new ReplayedShard(transcript.config(), snapshot);
            restored.checkEntries(transcript.entries());
            // Replicas compare hashes from level 2 on. This one includes the migration of the open holds.
            restored.state.getMachine().activateFeatureLevel(2);
            assertThat(restored.state.computeHash())
                    .as(
                            "final state hash from the snapshot at index=%d",
                            snapshot.position().index())
                    .isEqualTo(reference.state.computeHash());
        }
    }

    private static Transcript readTranscript(int shard) throws IOException {
        List<String> lines;
        try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
            lines = Files.readAllLines(archive.getPath("shard-" + shard + ".txt"));
        }
        List<String> header = List.of(lines.getFirst().split(" "));
        MachineConfig config =
                new MachineConfig(shard, new Sharding(Integer.parseInt(header.get(2))), Long.parseLong(header.get(3)));
        List<RecordedEntry> entries = new ArrayList<>();
        List<RecordedSnapshot> snapshots = new ArrayList<>();
        for (String line : lines.subList(1, lines.size())) {
            List<String> fields = List.of(line.split(" "));
            switch (fields.getFirst()) {
                case "entry" ->
                    entries.add(new RecordedEntry(parseEntry(fields), new ArrayList<>(), new ArrayList<>()));
                case "record" -> entries.getLast().records().add(line);
                case "message" -> entries.getLast().messages().add(reencodeMessage(line));
                case "snapshot" ->
                    snapshots.add(parseSnapshot(fields, entries.getLast().entry()));
                default -> throw new IOException("unknown line type=" + fields.getFirst());
            }
        }
        return new Transcript(config, entries, snapshots);
    }

    /** A change of the settings has a new encoding. The destination reads both. */
    private static String reencodeMessage(String line) {
        int payloadStart = line.lastIndexOf(' ') + 1;
        Message message = MessageCodec.readMessage(new ByteReader(HEX.parseHex(line.substring(payloadStart))));
        if (!(message instanceof Message.SettingsChange)) {
            return line;
        }
        ByteWriter payload = new ByteWriter();
        MessageCodec.writeMessage(message, payload);
        return line.substring(0, payloadStart) + HEX.formatHex(payload.toByteArray());
    }

    private static LogEntry parseEntry(List<String> fields) {
        return new LogEntry(
                Long.parseLong(fields.get(2)),
                Long.parseLong(fields.get(1)),
                Long.parseLong(fields.get(3)),
                Integer.parseInt(fields.get(4)),
                parseBytes(fields.get(5)));
    }

    private static RecordedSnapshot parseSnapshot(List<String> fields, LogEntry lastEntry) {
        return new RecordedSnapshot(
                new LogPosition(lastEntry.index(), lastEntry.term(), lastEntry.timeMillis()),
                Long.parseLong(fields.get(1)),
                fields.stream().skip(2).map(Level1ReplayTest::parseBytes).toList());
    }

    private static byte[] parseBytes(String field) {
        return field.equals(EMPTY_FIELD) ? new byte[0] : HEX.parseHex(field);
    }

    /** A shard's state, whose outputs become lines in the format of the transcript. */
    private static final class ReplayedShard implements ApplyObserver, HistoryWriter {
        private final ShardState state;
        private final EntryApplier applier;
        private final List<String> records = new ArrayList<>();
        private final List<String> messages = new ArrayList<>();
        private long nextOffset = 1;

        ReplayedShard(MachineConfig config) {
            state = new ShardState(
                    LogPosition.INITIAL,
                    new ChannelState(config.sharding().getGroupCount()),
                    PaymentProtocol.INSTANCE.createMachine(config, this, this::handleEffect));
            applier = createApplier(config);
        }

        ReplayedShard(MachineConfig config, RecordedSnapshot snapshot) {
            ArrayDeque<ByteReader> chunks = new ArrayDeque<>(
                    snapshot.chunks().stream().map(ByteReader::new).toList());
            state = new ShardState(
                    snapshot.position(),
                    RuntimeState.restore(config.shard(), FeatureLevelConfig.DEFAULT, chunks::remove)
                            .getChannels(),
                    PaymentProtocol.INSTANCE.restoreMachine(config, this, this::handleEffect, chunks::remove));
            applier = createApplier(config);
            nextOffset = snapshot.nextOffset();
            assertThat(chunks).as("unread chunks").isEmpty();
        }

        private EntryApplier createApplier(MachineConfig config) {
            return new EntryApplier(
                    PaymentProtocol.INSTANCE, FeatureLevelConfig.DEFAULT, config.shard(), 0, state, this);
        }

        /** Applies the entries after the current position, and compares the outputs of each. */
        void checkEntries(List<RecordedEntry> entries) {
            int startIndex = (int) state.getPosition().index();
            for (RecordedEntry expected : entries.subList(startIndex, entries.size())) {
                records.clear();
                messages.clear();
                applier.applyEntry(expected.entry());
                String description = "entry index=" + expected.entry().index() + " from startIndex=" + startIndex;
                assertThat(records).as(description).isEqualTo(expected.records());
                assertThat(messages).as(description).isEqualTo(expected.messages());
            }
        }

        @Override
        public long appendRecord(ByteWriter record) {
            return storeRecord(EMPTY_FIELD, 0, record);
        }

        @Override
        public long appendIndexed(long keyHash, ByteWriter record) {
            return storeRecord(HEX.toHexDigits(keyHash), Long.BYTES, record);
        }

        private long storeRecord(String keyHash, int keyHashBytes, ByteWriter record) {
            long offset = nextOffset;
            ByteWriter header = new ByteWriter();
            header.writeVarLong(2L * record.size() + Integer.signum(keyHashBytes));
            nextOffset += header.size() + keyHashBytes + record.size();
            records.add("record " + offset + " " + keyHash + " " + HEX.formatHex(record.toByteArray()));
            return offset;
        }

        @Override
        public long getNextOffset() {
            return nextOffset;
        }

        private void handleEffect(Effect effect) {
            if (effect instanceof Effect.SendMessage(int destination, ByteWriter payload)) {
                sendMessage(destination, payload);
            }
        }

        private void sendMessage(int destination, ByteWriter payload) {
            ChannelState channels = state.getChannels();
            ChannelState.Header header = ChannelState.Header.readFrom(
                    new ByteReader(channels.appendMessage(destination, payload).toByteArray()));
            messages.add("message %d %d %d %d %s"
                    .formatted(
                            destination,
                            channels.getOutboxes().getLastSequence(destination),
                            header.acknowledgedSequence(),
                            header.cutNumber(),
                            HEX.formatHex(payload.toByteArray())));
        }

        @Override
        public void onWriteApplied(long requestId, MachineRequest write, ApplyResult answer) {}

        @Override
        public void onRetryApplied(long requestId) {}

        @Override
        public void onChannelsResumed(int peerShard) {}

        @Override
        public void onCuts(long firstCutNumber, long lastCutNumber) {}
    }
}
