package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.Snapshot;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one shard. Only {@code beginEntry}, {@code activateFeatureLevel} and the {@code apply} methods change
 * replicated state, and that state never depends on {@code respond} or on reads. Its outputs are {@link Effect} values.
 */
public interface ReplicatedStateMachine {

    /** Precedes the first entry. {@code generations} is a view of replicated state, which changes only between commands. */
    default void attachGenerations(ReconciledGenerations generations) {}

    /**
     * Precedes the first read. The history before {@code offset} implies no uncommitted {@link IrrevocableMessage}, so a result from there
     * need not wait. The offset is 0, a record boundary or {@link Long#MAX_VALUE}. It is not replicated.
     */
    default void attachDisclosedOffset(LongSupplier offset) {}

    /** Starts a log entry. A greater {@code epoch} than before transfers ownership to {@code ownerSite}. */
    void beginEntry(long timeMillis, int ownerSite, long epoch);

    /** Returns the level whose rules apply. An empty state has level 1, because a log of that level may follow. */
    int getFeatureLevel();

    /** Returns the level that the control shard has finalized, as far as this shard knows, or 0. The owner activates it. */
    int getFinalizedFeatureLevel();

    /** Applies the rules of {@code level}, which exceeds the present level, from the next command on. */
    void activateFeatureLevel(int level);

    /**
     * Loads into the CPU cache what executing a few hundred requests and messages will access, with overlapping cache misses. It is
     * optional and changes no state.
     */
    void prefetchCommands(List<? extends MachineRequest> requests, List<? extends MachineMessage> messages);

    /** Applies a write, and returns its result if {@code respond}. The owner has checked that the key of a keyed write is unused. */
    @Nullable
    ApplyResult applyWrite(Principal principal, MachineRequest write, boolean respond);

    /** Applies the next message of the channel from {@code sourceShard}. */
    void applyMessage(int sourceShard, MachineMessage message);

    /**
     * Shows the owner's machine a message that its source has committed, one commit before it is applied. The machine may emit
     * {@link Effect.CallEndpoint} for it, and changes no replicated state.
     */
    default void onMessageProposed(ByteReader message) {}

    ChannelReconciler getChannelReconciler();

    /** Fires up to {@code maxCount} due timers in deadline order, unless {@code epoch} is stale. */
    void applyTimers(long epoch, int maxCount);

    /** Returns the log time at which the next timer is due, or {@link Long#MAX_VALUE}, in constant time. */
    long getNextTimerMillis();

    ApplyResult executeRead(Principal principal, MachineRequest read);

    /** Captures this shard's part of a query at a consistent cut. */
    ApplyResult captureCut(Principal principal, CutRequest query);

    /**
     * Captures, without copying it, the state that matters to {@code query} only in combination with another shard's part. The result
     * maps the {@link MachineProtocol#summarizeCut summary} of all parts to one more part.
     */
    UnaryOperator<MachineResponse> captureCutSupplement(CutRequest query);

    /** Returns the hash under which the owner reserves the key of a keyed write until it is applied. */
    long hashKey(MachineRequest write);

    /** Reads the memory that {@link #checkKey} needs for {@code keyHashes}. The result has no meaning. */
    long prefetchKeys(long[] keyHashes);

    /** Returns what memory tells of the key of a keyed write. {@code mightContain} tests a hash against the history's filters. */
    KeyUsage checkKey(long keyHash, MachineRequest write, LongPredicate mightContain);

    /** Answers a write whose key was in use with the original's result. {@link ApplyResult.Resubmit} means that there is none. */
    ApplyResult resolveRetry(Principal principal, MachineRequest write);

    /**
     * Returns the response to a new write for which the state lacks capacity, or null. Such a write is not logged.
     *
     * @param unappliedCount how many earlier writes may still use capacity
     */
    @Nullable
    MachineResponse checkCapacity(Principal principal, MachineRequest write, int unappliedCount);

    /** Returns the shard to which applying {@code write} starts a message exchange, or -1. */
    int getDestinationShard(MachineRequest write);

    /** Returns the calls other than notices that a new owner must make, the most urgent first. */
    List<? extends EndpointCall> listEndpointRequests();

    /** Visits the undelivered notices. It creates no call, because all of them together may not fit into the heap. */
    void forEachNotice(NoticeVisitor visitor);

    /** Returns null if the notice with {@code noticeId} has been delivered. */
    @Nullable
    EndpointCall findNotice(long noticeId);

    /** Returns whether {@code call} still needs an answer. */
    boolean isPending(EndpointCall call);

    /** Returns the part of {@link #estimateTableBytes} that is allocated for operations in flight. */
    long estimateInFlightBytes();

    /** Returns the approximate heap size of the tables, which is the most that a snapshot can copy. */
    long estimateTableBytes();

    /** Returns the present settings, in constant time. */
    MachineSettings getSettings();

    /** Returns the counters without scanning a table. */
    MachineStatistics getStatistics();

    /** Returns the log time before which keys are forgotten. */
    long getKeyCutoffMillis();

    /** Returns the log time before which history may be deleted, or {@link Long#MIN_VALUE}. */
    long getHistoryCutoffMillis();

    /** Changes only with {@link #getSettings}. */
    ArchivePolicy getArchivePolicy();

    /** Returns, in constant time, a running hash of every state change since level 2 was activated. A snapshot preserves it. */
    long getStateHash();

    /** Captures the state in a time that is short enough for the apply thread. */
    Snapshot takeSnapshot();
}
