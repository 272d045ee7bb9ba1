package io.sagaledger.engine.context;

import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.EndpointCall;

/** A call that the owner must make to an approval endpoint: {@code approve}, or {@code cancel} after compensation. */
public record ApprovalTask(
        boolean cancel, int participantId, TransferId id, long payer, long payee, long amount, long deadlineMillis)
        implements EndpointCall {}
