package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.consensus.ConsensusCommands;
import io.sagaledger.memory.MemoryPlan;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.DisclosureRules;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.ImpliedMessages;
import io.sagaledger.replica.machine.MachineProtocol;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.MachineStatistics;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.replica.machine.WriteLookup;
import io.sagaledger.replica.result.DisclosureGate;
import io.sagaledger.replica.result.OutcomeWaiters;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** The collaborators of a worker on node 0. They ignore its output. */
public final class Stubs {
    public static final HostConfig CONFIG = new HostConfig(
            0,
            0,
            1,
            1,
            HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS,
            HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES,
            HostConfig.DEFAULT_MAX_IN_FLIGHT_COUNT,
            HostConfig.DEFAULT_MIN_WRITE_WINDOW,
            FeatureLevelConfig.DEFAULT);

    public static final MachineProtocol PROTOCOL = createProtocol(() -> 0);

    private static final long MEMORY_BUDGET_BYTES = 1 << 20;

    private Stubs() {}

    /** Returns a protocol whose machines have no state but their feature level. */
    static MachineProtocol createProtocol(IntSupplier finalizedLevel) {
        return createStub(MachineProtocol.class, (method, arguments) -> switch (method) {
            case "createMachine", "restoreMachine" -> createMachine(finalizedLevel);
            case "createProblem" ->
                createStub(
                        MachineResponse.class, (name, _) -> name.equals("toString") ? arguments[0].toString() : true);
            case "readRequest" -> TestRequest.readFrom((ByteReader) arguments[0]);
            case "getWriteLookup" ->
                createStub(WriteLookup.class, (name, _) -> name.equals("createCompanion") ? null : (Object) false);
            case "getRequestFormat" -> TestRequest.FORMAT;
            case "getMessageFormat" -> TestMessage.FORMAT;
            case "getDisclosureRules" ->
                createStub(DisclosureRules.class, (_, output) -> {
                    ((ImpliedMessages) output[output.length - 1]).addAll();
                    return null;
                });
            case "decodeResponse" -> TestResponse.decodeRow((ResponseRow) arguments[0]);
            case "readResponse" -> TestResponse.readFrom((ByteReader) arguments[0]);
            default -> null;
        });
    }

    public static ReplicatedStateMachine createMachine(IntSupplier finalizedLevel) {
        int[] featureLevel = {FeatureLevel.LEVEL_1};
        return createStub(ReplicatedStateMachine.class, (method, arguments) -> switch (method) {
            case "getFeatureLevel" -> featureLevel[0];
            case "getFinalizedFeatureLevel" -> finalizedLevel.getAsInt();
            case "activateFeatureLevel" -> {
                featureLevel[0] = (int) arguments[0];
                yield null;
            }
            case "getSettings" -> (MachineSettings) () -> 0;
            case "getStatistics" -> createStub(MachineStatistics.class, (_, _) -> null);
            case "estimateTableBytes",
                    "estimateInFlightBytes",
                    "getStateHash",
                    "prefetchKeys",
                    "getKeyCutoffMillis",
                    "getHistoryCutoffMillis" -> 0L;
            case "listEndpointRequests" -> List.of();
            case "getNextTimerMillis" -> Long.MAX_VALUE;
            case "captureCut" -> new ApplyResult.Deferred(_ -> new ApplyResult.Ready(new TestResponse(0)));
            case "takeSnapshot" -> (Snapshot) _ -> {};
            default -> null;
        });
    }

    /** Returns a resolver for a shard that sends no irrevocable message. */
    public static ResultResolver createResolver(HostContext context, ReplyDispatcher replies) {
        var gate = new DisclosureGate(context, (_, _) -> true, () -> true, replies);
        return new ResultResolver(
                createStore(_ -> {}), new OutcomeWaiters(context, replies, gate), replies, gate, () -> _ -> 0);
    }

    public static HostEnvironment createEnvironment(LongSupplier nanoClock) {
        return createEnvironment(nanoClock, _ -> {}, _ -> {});
    }

    public static HostEnvironment createEnvironment(
            LongSupplier nanoClock, Consumer<byte[]> onProposal, Consumer<byte[]> onFrame) {
        ConsensusCommands consensus = createStub(ConsensusCommands.class, (method, arguments) -> {
            if (method.equals("proposeEntry")) {
                onProposal.accept((byte[]) arguments[2]);
            }
            return null;
        });
        NodeCapacity capacity = new NodeCapacity(
                new MemoryPlan(ShardCapacity.UNLIMITED_BYTES, MEMORY_BUDGET_BYTES),
                () -> ShardCapacity.UNLIMITED_BYTES);
        var cutClock = new CutClock();
        return createStub(HostEnvironment.class, (method, arguments) -> switch (method) {
            case "sendFrame" -> {
                onFrame.accept((byte[]) arguments[2]);
                yield null;
            }
            case "getNanoTime" -> nanoClock.getAsLong();
            case "getConsensus" -> consensus;
            case "getCutClock" -> cutClock;
            case "getCapacity" -> capacity;
            case "getEndpointSender" -> EndpointSender.NONE;
            default -> null;
        });
    }

    /** Returns an empty store that passes the {@code onDurable} callback of each checkpoint to {@code onCheckpoint}. */
    public static ShardStore createStore(Consumer<Runnable> onCheckpoint) {
        return createStub(ShardStore.class, (method, arguments) -> switch (method) {
            case "writeCheckpoint" -> {
                onCheckpoint.accept((Runnable) arguments[2]);
                yield null;
            }
            case "readHistory" -> {
                runRead(arguments);
                yield null;
            }
            case "isCheckpointDamaged", "isBacklogged" -> false;
            case "getNextOffset", "prefetchKeys" -> 1L;
            case "getCheckpointBytes" -> 0L;
            case "getArchiveAccess" -> ArchiveAccess.NONE;
            default -> null;
        });
    }

    @SuppressWarnings("unchecked")
    public static void runRead(Object[] arguments) {
        ((Consumer<Object>) arguments[2]).accept(((Function<Object, Object>) arguments[1]).apply(null));
    }

    public static <T> T createStub(Class<T> type, BiFunction<String, Object[], Object> handler) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> handler.apply(method.getName(), arguments)));
    }
}
