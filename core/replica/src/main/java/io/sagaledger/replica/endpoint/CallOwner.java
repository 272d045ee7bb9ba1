package io.sagaledger.replica.endpoint;

import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import org.jspecify.annotations.Nullable;

/** The ownership of a shard for one epoch, as far as endpoint calls depend on it. */
public interface CallOwner {
    long getEpoch();

    /** Returns false once the epoch has ended on this replica. */
    boolean isActive();

    boolean hasLease();

    /** Returns whether {@code call} still needs an answer. */
    boolean isPending(EndpointCall call);

    /** Returns null if the notice has been delivered, or must not be disclosed yet. The latter arrives later as a new call. */
    @Nullable
    EndpointCall loadNotice(long noticeId);

    MachineSettings getSettings();

    int getFeatureLevel();

    /** Logs a write of the cluster itself, which no client waits for. */
    void addInternalWrite(MachineRequest write);
}
