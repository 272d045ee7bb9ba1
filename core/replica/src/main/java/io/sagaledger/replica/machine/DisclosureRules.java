package io.sagaledger.replica.machine;

import org.jspecify.annotations.Nullable;

/** Tells which {@link IrrevocableMessage}s an output implies. An output that an implementation does not know implies all. Stateless. */
public interface DisclosureRules {
    void addImpliedMessages(ResponseRow response, ImpliedMessages messages);

    /** {@code read} is null for a write and for a part of a cut. */
    void addImpliedMessages(@Nullable MachineRequest read, MachineResponse response, ImpliedMessages messages);

    void addImpliedMessages(EndpointCall call, ImpliedMessages messages);
}
