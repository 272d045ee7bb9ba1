package io.sagaledger.engine.runtime;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.SagaMachineAdapter;
import io.sagaledger.engine.level1.EntryTranslator;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.RequestCodec;
import io.sagaledger.model.Response;
import io.sagaledger.model.ResponseCodec;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.CutRequest;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.HistoryWriter;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Connects the payment state machine, and its requests and responses, to the replica runtime. */
public final class PaymentProtocol implements MachineProtocol {
    public static final PaymentProtocol INSTANCE = new PaymentProtocol();

    private PaymentProtocol() {}

    @Override
    public ReplicatedStateMachine createMachine(MachineConfig config, HistoryWriter history, Consumer<Effect> effects) {
        return new SagaMachineAdapter(config, history, effects, null);
    }

    @Override
    public ReplicatedStateMachine restoreMachine(
            MachineConfig config, HistoryWriter history, Consumer<Effect> effects, Supplier<ByteReader> chunks) {
        return new SagaMachineAdapter(config, history, effects, chunks);
    }

    @Override
    public Request readRequest(ByteReader reader) {
        return RequestCodec.readRequest(reader);
    }

    @Override
    public Response readResponse(ByteReader reader) {
        return ResponseCodec.readResponse(reader);
    }

    @Override
    public SagaStatistics readStatistics(ByteReader reader) {
        return SagaStatistics.readFrom(reader);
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
        };
        return new Response.Problem(code, refusal.detail());
    }

    @Override
    public boolean isUnauthorized(MachineResponse response) {
        return response instanceof Response.Problem problem && problem.code() == ErrorCode.UNAUTHORIZED;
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
