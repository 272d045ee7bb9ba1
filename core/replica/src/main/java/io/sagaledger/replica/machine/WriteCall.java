package io.sagaledger.replica.machine;

import java.util.function.Consumer;
import java.util.function.Predicate;

/** A write that {@link WriteLookup#resolveWrite} completes with further requests, all as the write's caller. Callbacks run on the worker's thread. */
public interface WriteCall {
    Principal getPrincipal();

    /** Returns the time since the worker received the write. */
    long getAgeNanos();

    long getClusterTimeMillis();

    void submitRequest(MachineRequest request, Consumer<MachineResponse> callback);

    /** Routes the resolved {@code write} like any other. A row that satisfies {@code isFinal} ends the call, and {@code callback} gets any other response. */
    void submitWrite(MachineRequest write, Predicate<ResponseRow> isFinal, Consumer<MachineResponse> callback);

    /** Ends the call. */
    void sendResponse(MachineResponse response);
}
