package io.sagaledger.engine.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.engine.PaymentMachine;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.runtime.PaymentProtocol;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.Step;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.log.ApplyObserver;
import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.log.EntryDecoder;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The adapter between {@link ReplayTest} and the production code, which no other class of this package uses. */
final class ReplayedShard implements ApplyObserver, HistoryWriter {
    private static final HexFormat HEX = HexFormat.of();
    private static final int MAX_PAYING_ACCOUNT = 48;

    private final ShardState state;
    private final EntryApplier applier;
    private final int shard;
    private Transcript.Outputs outputs = new Transcript.Outputs();
    private long nextOffset = 1;

    ReplayedShard(Transcript transcript) {
        shard = transcript.shard();
        MachineConfig config = createConfig(transcript);
        state = new ShardState(
                LogPosition.INITIAL,
                new ChannelState(config.sharding().getGroupCount()),
                PaymentProtocol.INSTANCE.createMachine(config, this, this::handleEffect));
        applier = createApplier();
    }

    ReplayedShard(Transcript transcript, Transcript.Snapshot snapshot) {
        shard = transcript.shard();
        Transcript.Entry lastEntry = snapshot.lastEntry();
        ArrayDeque<ByteReader> chunks =
                new ArrayDeque<>(snapshot.chunks().stream().map(ByteReader::new).toList());
        state = new ShardState(
                new LogPosition(lastEntry.index(), lastEntry.term(), lastEntry.timeMillis()),
                RuntimeState.restore(shard, FeatureLevelConfig.DEFAULT, chunks::remove)
                        .getChannels(),
                PaymentProtocol.INSTANCE.restoreMachine(
                        createConfig(transcript), this, this::handleEffect, chunks::remove));
        applier = createApplier();
        nextOffset = snapshot.nextOffset();
        assertThat(chunks).as("unread chunks").isEmpty();
    }

    private static MachineConfig createConfig(Transcript transcript) {
        return new MachineConfig(transcript.shard(), new Sharding(transcript.shardCount()), transcript.keyHashSeed());
    }

    private EntryApplier createApplier() {
        return new EntryApplier(
                PaymentProtocol.INSTANCE,
                new EntryDecoder(PaymentProtocol.INSTANCE),
                FeatureLevelConfig.DEFAULT,
                shard,
                0,
                state,
                this);
    }

    /** Returns equal values for all encodings of one message. */
    static Object decodeMessage(byte[] payload) {
        Object message = payload.length == 0 ? "epoch marker" : MessageCodec.readMessage(new ByteReader(payload));
        // Every field but the definition and the leg, which levels 1 and 2 did not send.
        return switch (message) {
            case StepRequest request ->
                List.of(
                        "request",
                        request.getStep(),
                        request.getId(0),
                        request.getPayee(),
                        describeReply(request.createReply(0, null, 0, new Stamp(0, 0, 0))));
            case StepReply reply -> describeReply(reply);
            default -> message;
        };
    }

    private static List<Object> describeReply(StepReply reply) {
        return Arrays.asList(
                reply.getStep(),
                reply.getSlot(),
                reply.getSequence(),
                reply.getPayer(),
                reply.getCurrency(),
                reply.getStep() == Step.Name.COLLECT_FEES ? reply.getMovedAmount() : reply.getRequestedAmount(),
                reply.getMovedAmount(),
                reply.getRefusal(),
                reply.getPayeeParticipantId(),
                reply.getStamp());
    }

    Transcript.Outputs applyEntry(Transcript.Entry entry) {
        outputs = new Transcript.Outputs();
        applier.applyEntry(new LogEntry(
                entry.term(),
                entry.index(),
                entry.timeMillis(),
                entry.leaderSite(),
                Transcript.parseBytes(entry.payloadHex())));
        if (isRecordedExactly()) {
            outputs.records().add("hash " + state.computeHash());
        }
        return outputs;
    }

    /** Returns whether the fixture of the shard's level has the exact bytes of messages and the state hashes. */
    private boolean isRecordedExactly() {
        return state.getMachine().getFeatureLevel() >= FeatureLevel.LEVEL_3;
    }

    /** Returns the balance and the held amount of the shard's first account. */
    List<Long> getFirstAccountAmounts() {
        var result = (ApplyResult.Ready)
                state.getMachine().executeRead(Principal.OPERATOR, new ListAccounts(shard, 1, 1, null, true));
        Response.Account account =
                ((Response.AccountPage) result.response()).accounts().getFirst();
        return List.of(account.balance(), account.held());
    }

    List<byte[]> takeSnapshot() {
        List<byte[]> chunks = new ArrayList<>();
        state.takeSnapshot().writeChunks(chunk -> chunks.add(chunk.toByteArray()));
        return chunks;
    }

    /** Activates the latest level, and returns what must then be equal on all replicas: its outputs, the state hash and reads. */
    List<Object> upgradeAndDescribeState() {
        var machine = (PaymentMachine) state.getMachine();
        outputs = new Transcript.Outputs();
        machine.activateFeatureLevel(FeatureLevel.LATEST);
        List<Object> description = new ArrayList<>(List.of(
                outputs,
                state.computeHash(),
                machine.getSettings(),
                machine.listEndpointCalls(),
                machine.getNextTimerMillis(),
                machine.estimateTableBytes()));
        description.add(((ApplyResult.Deferred) machine.executeRead(Principal.OPERATOR, new GetAudit(true)))
                .task()
                .apply(null));
        description.add(machine.executeRead(Principal.OPERATOR, new ListHolds(shard, 0, 1_000, 0, null, true)));
        for (long account = 1; account <= MAX_PAYING_ACCOUNT; account++) {
            ApplyResult result = machine.executeRead(Principal.OPERATOR, new GetAccount(account, true));
            description.add(
                    result instanceof ApplyResult.ReadyRow ready ? ResponseCodec.decodeRow(ready.response()) : result);
        }
        return description;
    }

    @Override
    public long appendRecord(ByteWriter record) {
        return storeRecord(Transcript.EMPTY_FIELD, 0, record);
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
        outputs.records().add("record " + offset + " " + keyHash + " " + HEX.formatHex(record.toByteArray()));
        return offset;
    }

    @Override
    public long appendRow(int rowType, long[] row, int rowWidth) {
        return storeRow(Transcript.EMPTY_FIELD, rowType, Arrays.copyOf(row, rowWidth), new byte[0]);
    }

    @Override
    public long appendIndexedRow(long keyHash, int rowType, long[] row, int rowWidth, byte[] content) {
        return storeRow(HEX.toHexDigits(keyHash), rowType, Arrays.copyOf(row, rowWidth), content);
    }

    private long storeRow(String keyHash, int rowType, long[] row, byte[] content) {
        outputs.records()
                .add("row %d %s %d %s %s"
                        .formatted(
                                nextOffset,
                                keyHash,
                                rowType,
                                Arrays.toString(row).replace(" ", ""),
                                content.length == 0 ? Transcript.EMPTY_FIELD : HEX.formatHex(content)));
        return nextOffset++;
    }

    @Override
    public long getNextOffset() {
        return nextOffset;
    }

    /** Appends to the outboxes as {@code ShardReplica} does. */
    private void handleEffect(Effect effect) {
        if (effect instanceof Effect.SendMessage(int destination, ByteWriter payload, var _)) {
            ChannelState channels = state.getChannels();
            ByteWriter marker = state.getMachine().getFeatureLevel() == FeatureLevel.LEVEL_1
                    ? null
                    : channels.appendEpochMarker(
                            destination, state.getPosition().term());
            if (marker != null) {
                recordMessage(destination, marker.toByteArray());
            }
            recordMessage(
                    destination, channels.appendMessage(destination, payload).toByteArray());
        }
    }

    private void recordMessage(int destination, byte[] content) {
        if (isRecordedExactly()) {
            outputs.records()
                    .add("sent %d %d %s"
                            .formatted(
                                    destination,
                                    state.getChannels().getOutboxes().getLastSequence(destination),
                                    HEX.formatHex(content)));
            return;
        }
        ByteReader reader = new ByteReader(content);
        ChannelState.Header header = ChannelState.Header.readFrom(reader);
        outputs.messages()
                .add(new Transcript.SentMessage(
                        destination,
                        state.getChannels().getOutboxes().getLastSequence(destination),
                        header.acknowledgedSequence(),
                        header.cutNumber(),
                        decodeMessage(Arrays.copyOfRange(content, reader.getPosition(), content.length))));
    }

    @Override
    public void onWriteApplied(long requestId, Principal principal, MachineRequest write, ApplyResult answer) {}

    @Override
    public void onRetryApplied(long requestId) {}

    @Override
    public void onChannelsResumed(int peerShard) {}

    @Override
    public void onCuts(long firstCutNumber, long lastCutNumber) {}
}
