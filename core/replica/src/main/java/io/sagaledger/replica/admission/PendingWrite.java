package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.routing.Reply;
import java.util.function.Consumer;

/** A client's write from its arrival at a replica until that replica applies it. */
final class PendingWrite {
    final Principal principal;
    final MachineRequest write;
    final Consumer<Reply> callback;

    /** When the write arrived, or when it left the {@link AdmissionQueue}. */
    long timerStartNanos;

    /** The id, the epoch and the time of the latest forwarding. */
    long requestId;

    long epoch;

    long forwardedNanos;

    /** The weight with which the write counts in the {@link WriteWindow} now, or 0. */
    int windowWeight;

    PendingWrite(Principal principal, MachineRequest write, Consumer<Reply> callback, long arrivalNanos) {
        this.principal = principal;
        this.write = write;
        this.callback = callback;
        this.timerStartNanos = arrivalNanos;
    }
}
