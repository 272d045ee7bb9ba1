package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Receives what applying a log entry means for the runtime. The state machine's own outputs are effects. */
public interface ApplyObserver {
    /** Prefetches what {@link #onWriteApplied} needs for a write that this site forwarded, and returns a meaningless number. */
    default long prefetchWrite(long requestId) {
        return 0;
    }

    /** Reports a write; {@code result} is present in the site that forwarded it. */
    void onWriteApplied(long requestId, Principal principal, MachineRequest write, @Nullable ApplyResult result);

    /** Reports that the key of a write that this site forwarded is in use. */
    void onRetryApplied(long requestId);

    /** Reports that the state is exactly that of every cut from {@code firstCutNumber} to {@code lastCutNumber}. */
    void onCuts(long firstCutNumber, long lastCutNumber);

    /** Reports that the channels from and to {@code peerShard} continue with new sequences. */
    void onChannelsResumed(int peerShard);

    default void onArchiveUpdate(ByteReader update) {}
}
