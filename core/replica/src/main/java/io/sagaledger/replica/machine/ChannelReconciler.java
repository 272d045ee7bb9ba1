package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteReader;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Repairs a state machine after the channels between its shard and a peer lost messages. Both shards do this independently, while the
 * channels are suspended. The owner compares what its shard remembers with what the peer did for it, in consecutive windows of log time,
 * and logs the findings. The returned tasks run off the apply thread.
 */
public interface ChannelReconciler {
    /** The end of the last window. */
    long END_OF_TIME = Long.MAX_VALUE;

    /** The findings of one window, which ends before {@code endMillis}. */
    record Comparison(byte[] findings, long endMillis) {}

    /**
     * Returns whether {@code write} could contradict what a peer did for entries that this shard lost before {@code generation}, and so must wait.
     *
     * @param isUnreconciled selects the peers whose findings are not applied yet
     */
    boolean needsFindings(MachineRequest write, long generation, IntPredicate isUnreconciled);

    /** Returns how many generations this shard has started at or after the log time {@code timeMillis}. */
    long countGenerationsSince(long timeMillis);

    /** Returns, by peer, the log time from which a timer could contradict that peer's findings, or {@link #END_OF_TIME}. */
    long[] findFirstDependentDeadlines(long generation);

    /** Returns where the first window starts if one of the shards may have lost its entries after {@code divergenceMillis}. Only the machine interprets it. */
    long selectStartMillis(int peerShard, long divergenceMillis);

    /** Describes what this shard did for {@code peerShard} in a window of bounded size from {@code startMillis}. The supplier runs on the apply thread. */
    Function<HistoryReader, Supplier<byte[]>> describeEffects(int peerShard, long startMillis);

    /** Compares this shard's history with the peer's {@link #describeEffects description}. */
    Function<HistoryReader, Comparison> compareEffects(int peerShard, long startMillis, byte[] description);

    /** Applies the logged findings of one window. A new owner can log a window again. */
    void applyFindings(int peerShard, ByteReader findings);

    /** Sends again whatever needs an answer, because every unapplied message from and to {@code peerShard} has been discarded. */
    void applyChannelReset(int peerShard);

    /** Returns whether the machine itself defers the timers and aborts that an awaited peer could contradict, as it does from level 4. */
    boolean defersAborts();

    /** Awaits {@code peerShard}, which is suspended since the forced {@code generation} or earlier. It has no effect unless {@link #defersAborts}. */
    void awaitPeer(int peerShard, long generation);

    boolean isAwaited(int peerShard);

    /** Follows each resumption and its {@link #applyChannelReset}, and ends the wait for {@code peerShard}. */
    void applyResumption(int peerShard);

    /** Follows the resumption of the last suspended channel, whether or not anything was lost. */
    void applyCompletion();
}
