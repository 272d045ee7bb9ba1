package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.engine.CutCombiner;
import io.sagaledger.engine.PaymentMachine;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.history.StoredTransferRow;
import io.sagaledger.engine.history.TimeSearch;
import io.sagaledger.engine.level1.EntryTranslator;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.table.PageCopier;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.Retention;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.DisclosureRules;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.KeyHashPredictor;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.RecordTimeReader;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.replica.machine.WriteLookup;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Connects the payment state machine, and its requests and responses, to the replica runtime. */
public final class PaymentProtocol implements MachineProtocol {
    public static final RecordTimeReader RECORD_TIME_READER = TimeSearch::readAppendMillis;

    public static final PaymentProtocol INSTANCE =
            new PaymentProtocol(Retention.DEFAULT, ScratchSpace.HEAP, PageCopier.UNLIMITED);

    private final Retention defaultRetention;
    private final ScratchSpace scratchSpace;
    private final PageCopier pageCopier;

    /** Creates a protocol whose machines apply {@code defaultRetention} until the replicated one is set. */
    public PaymentProtocol(Retention defaultRetention, ScratchSpace scratchSpace, PageCopier pageCopier) {
        this.pageCopier = pageCopier;
        this.scratchSpace = scratchSpace;
        this.defaultRetention = defaultRetention;
    }

    @Override
    public ReplicatedStateMachine createMachine(MachineConfig config, HistoryWriter history, Consumer<Effect> effects) {
        return new PaymentMachine(createState(config, effects), history);
    }

    public static KeyHashPredictor createKeyHashPredictor(long keyHashSeed) {
        return StoredTransferRow.createKeyHashPredictor(KeyHasher.createSeeded(keyHashSeed));
    }

    @Override
    public ReplicatedStateMachine restoreMachine(
            MachineConfig config, HistoryWriter history, Consumer<Effect> effects, Supplier<ByteReader> chunks) {
        MachineState state = createState(config, effects);
        state.restore(new ChunkReader(chunks));
        return new PaymentMachine(state, history);
    }

    private MachineState createState(MachineConfig config, Consumer<Effect> effects) {
        return new MachineState(
                new SagaConfig(
                        config.shard(),
                        config.sharding(),
                        config.keyHashSeed(),
                        defaultRetention,
                        scratchSpace,
                        pageCopier),
                effects);
    }

    @Override
    public RequestFormat getRequestFormat() {
        return RequestFormat.INSTANCE;
    }

    @Override
    public MessageCodec getMessageFormat() {
        return MessageCodec.INSTANCE;
    }

    @Override
    public Response readResponse(ByteReader reader) {
        return ResponseCodec.readResponse(reader);
    }

    @Override
    public Response decodeResponse(ResponseRow row) {
        return ResponseCodec.decodeRow(row);
    }

    @Override
    public SagaStatistics readStatistics(ByteReader reader) {
        return SagaStatistics.readFrom(reader);
    }

    @Override
    public DisclosureRules getDisclosureRules() {
        return SettlementDisclosure.INSTANCE;
    }

    @Override
    public WriteLookup getWriteLookup() {
        return PayeeLookup.INSTANCE;
    }

    @Override
    public Response.Problem createProblem(Refusal refusal) {
        ErrorCode code = switch (refusal.kind()) {
            case OVERLOADED -> ErrorCode.OVERLOADED;
            case NO_QUORUM -> ErrorCode.NO_QUORUM;
            case OUTCOME_UNKNOWN -> ErrorCode.OUTCOME_UNKNOWN;
            // Only a transfer id lets a client name a shard.
            case SHARD_NOT_FOUND -> ErrorCode.TRANSFER_NOT_FOUND;
            case CONFLICT -> ErrorCode.CONFLICT;
            case ARCHIVE_UNAVAILABLE -> ErrorCode.ARCHIVE_UNAVAILABLE;
        };
        return new Response.Problem(code, refusal.detail());
    }

    @Override
    public Request createCapacityWrite(int shard, ShardCapacity capacity) {
        return new SetCapacity(shard, capacity);
    }

    @Override
    public boolean isUnauthorized(MachineResponse response) {
        return response instanceof Response.Problem problem && problem.code() == ErrorCode.UNAUTHORIZED;
    }

    @Override
    public long getCutKey(ByteReader message) {
        return CutCombiner.getCutKey(MessageCodec.readMessage(message));
    }

    @Override
    public Predicate<ByteReader> createCutFilter(CutRequest query) {
        Predicate<Message> filter = CutCombiner.createFilter(query);
        return message -> filter.test(MessageCodec.readMessage(message));
    }

    @Override
    public Response summarizeCut(List<MachineResponse> parts) {
        return CutCombiner.listCommittedGroups(parts);
    }

    @Override
    public Response combineCut(CutRequest query, List<MachineResponse> parts, List<ByteReader> messagesInTransit) {
        return new CutCombiner(parts, messagesInTransit).buildResponse(query);
    }

    @Override
    public void translateLevel1Entry(ByteReader entry, CommandSink commands) {
        EntryTranslator.translateEntry(entry, commands);
    }
}
