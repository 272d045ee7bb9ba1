package io.sagaledger.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
    /** The command and its length, one record, the column mask, the type code 0x7e in ZigZag form, the request id, and no row. */
    private static final String BLOCK_OF_ONE_WRITE = "17..010b0202(..){1,10}0007";

    /** The request id 9 and the code of the refusal. */
    private static final String REFUSAL_AS_UNDECODABLE = "0900000000000000" + "06";

    private final List<String> proposals = new ArrayList<>();
    private final List<byte[]> frames = new ArrayList<>();
    private long nowNanos;
    private long lastIndex;
    private int finalizedLevel;

    @Test
    void activatesOldestWrittenLevelOnceOnIdleShard() {
        ShardHost host = startOwner(new FeatureLevelConfig(1, 5, 4));
        applyEntry(host, "");
        applyEntry(host, "100105");

        assertThat(proposals).containsExactly("100105");
        assertThat(host.getReplicaStatuses().getFirst().featureLevel()).isEqualTo(5);
    }

    @Test
    void activatesInitialLevelOfNewCluster() {
        startOwner(new FeatureLevelConfig(1, 6, 6));

        assertThat(proposals).containsExactly("100106");
    }

    @Test
    void activatesSupportedLevelOnlyOnceItIsFinalized() {
        ShardHost host = startOwner(new FeatureLevelConfig(1, 6, 5));
        applyEntry(host, "100105");
        assertThat(proposals).containsExactly("100105");

        finalizedLevel = 6;
        applyEntry(host, "");

        assertThat(proposals).containsExactly("100105", "100106");
    }

    @Test
    void stopsAtUnsupportedLevelInLogBeforeDecodingItsCommands() {
        ShardHost host = startReplica(new FeatureLevelConfig(1, 5, 5));

        assertThatThrownBy(() -> applyEntry(host, "100106" + "7f00"))
                .isInstanceOf(UnsupportedFeatureLevelException.class)
                .hasMessageContaining("log of shard=0 has featureLevel=6, but this node supports levels 1 to 5");
    }

    @Test
    void stopsAtLevel1EntryIfItNoLongerSupportsThatLevel() {
        ShardHost host = startReplica(new FeatureLevelConfig(2, 5, 4));

        assertThatThrownBy(() -> applyEntry(host, "0501")).hasMessageContaining("has featureLevel=1");
    }

    @Test
    void stopsAtUnsupportedLevelInCheckpoint() {
        assertThatThrownBy(() -> restoreChunks("00007f"))
                .isInstanceOf(UnsupportedFeatureLevelException.class)
                .hasMessageContaining("checkpoint of shard=0 has featureLevel=127");
    }

    @Test
    void opensChannelsOfLevel1CheckpointAndWritesThemAfterLevelChunk() {
        String[] channelChunks = {"00" + "02" + "0506", "0000", "0401" + "03aabbcc"};
        String initialSuspensions = "02" + "00".repeat(14) + "00";
        String initialEpochs = "020000" + "020000";
        List<String> written = new ArrayList<>();

        restoreChunks(channelChunks)
                .takeSnapshot(_ -> {})
                .writeChunks(chunk -> written.add(HexFormat.of().formatHex(chunk.toByteArray())));

        assertThat(written)
                .startsWith("000001")
                .endsWith(channelChunks[0] + initialSuspensions + initialEpochs, channelChunks[1], channelChunks[2])
                .hasSize(4);
    }

    @Test
    void sendsStateHashesOnlyFromOldestWrittenLevel() {
        ShardHost host = startReplica(FeatureLevelConfig.DEFAULT);
        applyEntry(host, "100104");
        assertThat(frames).isEmpty();

        applyEntry(host, "100105");

        assertThat(frames).hasSize(NodeIds.SITE_COUNT - 1);
    }

    @Test
    void refusesRequestUntilItsLevelIsFinalized() {
        ShardHost host = startOwner(new FeatureLevelConfig(1, 6, 5));
        applyEntry(host, "100105");
        List<MachineResponse> responses = new ArrayList<>();

        host.submitRequest(Principal.OPERATOR, new WriteOfLevel(6), responses::add);
        applyEntry(host, "");

        assertThat(responses)
                .singleElement()
                .asString()
                .contains("needs feature_level=6, but shard=0 has feature_level=5");
        assertThat(proposals).containsExactly("100105");

        finalizedLevel = 6;
        applyEntry(host, "");
        applyEntry(host, "100106");
        host.submitRequest(Principal.OPERATOR, new WriteOfLevel(6), responses::add);
        nowNanos += Duration.ofMillis(10).toNanos();
        host.flushOutput();

        assertThat(responses).hasSize(1);
        assertThat(proposals.getLast()).matches(BLOCK_OF_ONE_WRITE);
    }

    @Test
    void logsRequestOfOldestWrittenLevelAfterItsPendingActivation() {
        ShardHost host = startOwner(new FeatureLevelConfig(1, 5, 4));

        host.submitRequest(Principal.OPERATOR, new WriteOfLevel(5), _ -> {});
        applyEntry(host, "");

        assertThat(String.join("", proposals)).matches("100105" + BLOCK_OF_ONE_WRITE);
    }

    @Test
    void answersReadWithUnknownOperationCode() {
        ShardHost host = startOwner(FeatureLevelConfig.DEFAULT);

        receiveMessage(host, MessageType.REQUEST_ROW, message -> {
            var read = new RequestRow();
            read.startRecord(126, 0);
            read.setEnvelope(Principal.OPERATOR, new LocalRead(), 0);
            message.writeLong(9);
            read.writeTo(message);
        });

        assertThat(frames)
                .anySatisfy(frame ->
                        assertThat(frame).asString(StandardCharsets.ISO_8859_1).contains("unknown request code=126"));
    }

    @Test
    void answersCallWithUnknownTag() {
        ShardHost host = startOwner(FeatureLevelConfig.DEFAULT);

        receiveMessage(host, MessageType.CALL, message -> {
            message.writeLong(9);
            message.writeByte(126);
        });

        assertThat(frames)
                .anySatisfy(frame ->
                        assertThat(frame).asString(StandardCharsets.ISO_8859_1).contains("cannot decode the request"));
    }

    @Test
    void refusesForwardedWriteWithUnknownOperationCodeWithoutLoggingIt() {
        ShardHost host = startOwner(new FeatureLevelConfig(1, 5, 5));

        receiveMessage(host, MessageType.FORWARD, message -> {
            var write = new RequestRow();
            write.startRecord(126, 0);
            write.setEnvelope(Principal.OPERATOR, new WriteOfLevel(6), 0);
            message.writeLong(9);
            message.writeVarLong(1);
            write.writeTo(message);
        });
        applyEntry(host, "");

        assertThat(proposals).containsExactly("100105");
        assertThat(frames).map(HexFormat.of()::formatHex).anyMatch(frame -> frame.endsWith(REFUSAL_AS_UNDECODABLE));
    }

    @Test
    void stopsAtUndecodableEntryAndNamesIt() {
        ShardHost host = startReplica(FeatureLevelConfig.DEFAULT);

        assertThatThrownBy(() -> applyEntry(host, "1205" + "05" + "0000" + "7e00"))
                .hasMessageContaining("entry index=1 of shard=0")
                .hasMessageContaining("unknown request code=126");
    }

    private static void receiveMessage(ShardHost host, MessageType type, Consumer<ByteWriter> encoder) {
        var peer = new HostContext(
                Stubs.CONFIG,
                Topology.createUniform(1, 1, 1),
                Stubs.PROTOCOL,
                Stubs.createEnvironment(() -> 0, _ -> {}, frame -> host.onFrame(1, frame)));
        encoder.accept(peer.beginMessage(1, type, 0));
        peer.sendFrames();
        host.flushOutput();
    }

    private record LocalRead() implements SingleShardRequest {
        @Override
        public WorkClass getWorkClass() {
            return WorkClass.READ;
        }

        @Override
        public boolean confirmed() {
            return false;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            throw new UnsupportedOperationException("the test sets the row");
        }
    }

    /** A write whose code {@link Stubs#PROTOCOL} cannot decode. */
    private record WriteOfLevel(int level) implements SingleShardRequest {

        @Override
        public int getMinFeatureLevel() {
            return level;
        }

        @Override
        public WorkClass getWorkClass() {
            return WorkClass.CONTROL_WRITE;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(1);
            writer.writeBytes(new byte[] {7});
        }
    }

    private static RuntimeState restoreChunks(String... chunks) {
        var iterator = List.of(chunks).iterator();
        return RuntimeState.restore(
                0,
                FeatureLevelConfig.DEFAULT,
                () -> new ByteReader(HexFormat.of().parseHex(iterator.next())));
    }

    private ShardHost startReplica(FeatureLevelConfig levels) {
        var host = new ShardHost(
                new HostConfig(0, 0, 1, 1, 1, 1 << 20, 1, 1, levels),
                Topology.createUniform(1, 1, 1),
                Stubs.createProtocol(() -> finalizedLevel),
                Stubs.createEnvironment(
                        () -> nowNanos, payload -> proposals.add(HexFormat.of().formatHex(payload)), frames::add));
        host.addReplica(0, Stubs.createStore(_ -> {}));
        return host;
    }

    private ShardHost startOwner(FeatureLevelConfig levels) {
        ShardHost host = startReplica(levels);
        host.onStatusChanged(0, new GroupStatus(1, 0, Long.MAX_VALUE, true, 0, Health.HEALTHY, 31, 31, 0, false));
        applyEntry(host, "");
        return host;
    }

    private void applyEntry(ShardHost host, String payload) {
        lastIndex++;
        // Each step passes a tick, and all of them end before the owner logs its first capacity.
        nowNanos += Duration.ofMillis(100).toNanos();
        host.onCommitted(
                0,
                new LogEntry(1, lastIndex, lastIndex * 1000, 0, HexFormat.of().parseHex(payload)));
        host.flushOutput();
    }
}
