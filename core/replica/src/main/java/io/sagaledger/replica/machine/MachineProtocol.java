package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.RecordFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What the runtime needs from an application apart from a running state machine. Stateless, and safe on any thread. */
public interface MachineProtocol {
    long NO_CUT_KEY = -1;

    /** Creates the machine of an empty shard. */
    ReplicatedStateMachine createMachine(MachineConfig config, HistoryWriter history, Consumer<Effect> effects);

    /** Consumes exactly the chunks of one snapshot. It calls neither {@code history} nor {@code effects}. */
    ReplicatedStateMachine restoreMachine(
            MachineConfig config, HistoryWriter history, Consumer<Effect> effects, Supplier<ByteReader> chunks);

    RecordFormat<? extends MachineRequest> getRequestFormat();

    /** Returns the format of channel messages. A message is a type code from 1, and a body. */
    RecordFormat<? extends MachineMessage> getMessageFormat();

    /** Consumes exactly what {@link MachineRequest#writeTo} wrote. */
    default MachineRequest readRequest(ByteReader reader) {
        return getRequestFormat().readBody(reader.readByte(), reader.readSlice());
    }

    /** Consumes exactly what {@link MachineResponse#writeTo} wrote. */
    MachineResponse readResponse(ByteReader reader);

    /** Returns {@code row} as an immutable object. */
    MachineResponse decodeResponse(ResponseRow row);

    /** Consumes exactly what {@link MachineStatistics#writeTo} wrote. */
    MachineStatistics readStatistics(ByteReader reader);

    DisclosureRules getDisclosureRules();

    WriteLookup getWriteLookup();

    MachineResponse createProblem(Refusal refusal);

    /** Returns the write with which the owner of {@code shard} sets its capacity. */
    MachineRequest createCapacityWrite(int shard, ShardCapacity capacity);

    /** Returns whether {@code response} rejects the caller's token, which a stale replica may not know yet. */
    boolean isUnauthorized(MachineResponse response);

    /** Returns what the shards need to know of {@code parts} for their {@link ReplicatedStateMachine#captureCutSupplement supplements}. */
    MachineResponse summarizeCut(List<MachineResponse> parts);

    /**
     * Combines the result of {@code query}.
     *
     * @param parts what each shard captured, in shard order, and then the supplements; none is a problem
     * @param messagesInTransit the messages between those shards that were in a channel at the cut and {@link
     *     #createCutFilter affect it}
     */
    MachineResponse combineCut(CutRequest query, List<MachineResponse> parts, List<ByteReader> messagesInTransit);

    /** Passes the commands of an entry of {@link FeatureLevel#LEVEL_1} to {@code commands}, in order. */
    void translateLevel1Entry(ByteReader entry, CommandSink commands);

    /** Returns the key by which queries find {@code message} in an outbox, or {@link #NO_CUT_KEY} if it affects none. */
    long getCutKey(ByteReader message);

    /** Returns a test of whether a message changes the result of {@code query} if it is in its channel at the cut. */
    Predicate<ByteReader> createCutFilter(CutRequest query);
}
