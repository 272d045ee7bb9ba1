package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the runtime needs from an application apart from a running state machine. Stateless, and safe on any thread. */
public interface MachineProtocol {
    /** Creates the machine of an empty shard. */
    ReplicatedStateMachine createMachine(MachineConfig config, HistoryWriter history, Consumer<Effect> effects);

    /** Consumes exactly the chunks of one snapshot. It calls neither {@code history} nor {@code effects}. */
    ReplicatedStateMachine restoreMachine(
            MachineConfig config, HistoryWriter history, Consumer<Effect> effects, Supplier<ByteReader> chunks);

    /** Consumes exactly what {@link MachineRequest#writeTo} wrote. */
    MachineRequest readRequest(ByteReader reader);

    /** Consumes exactly what {@link MachineResponse#writeTo} wrote. */
    MachineResponse readResponse(ByteReader reader);

    /** Consumes exactly what {@link MachineStatistics#writeTo} wrote. */
    MachineStatistics readStatistics(ByteReader reader);

    MachineResponse createProblem(Refusal refusal);

    /** Returns the write with which the owner of {@code shard} sets its capacity. */
    MachineRequest createCapacityWrite(int shard, ShardCapacity capacity);

    /** Returns whether {@code response} rejects the caller's token, which a stale replica may not know yet. */
    boolean isUnauthorized(MachineResponse response);

    /**
     * Combines the result of {@code query}.
     *
     * @param parts what each shard captured, in shard order; none is a problem
     * @param messagesInTransit the messages between those shards that were in a channel at the cut and {@link
     *     ReplicatedStateMachine#affectsCut affect it}
     */
    MachineResponse combineCut(CutRequest query, List<MachineResponse> parts, List<ByteReader> messagesInTransit);

    /** Passes the commands of an entry of {@link FeatureLevel#LEVEL_1} to {@code commands}, in order. */
    void translateLevel1Entry(ByteReader entry, CommandSink commands);
}
