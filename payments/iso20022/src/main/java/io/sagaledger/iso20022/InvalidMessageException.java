package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** A fault of a whole message. None of its transactions may be processed. */
public final class InvalidMessageException extends Exception {
    private static final long serialVersionUID = 1;

    private final transient StatusReason reason;
    private final transient @Nullable MessageReference reference;

    public InvalidMessageException(String reasonCode, String text, @Nullable MessageReference reference) {
        super(text, null, false, false);
        this.reason = new StatusReason(reasonCode, text);
        this.reference = reference;
    }

    public StatusReason getReason() {
        return reason;
    }

    /** Returns null if the fault hid the message's id. */
    public @Nullable MessageReference getReference() {
        return reference;
    }
}
