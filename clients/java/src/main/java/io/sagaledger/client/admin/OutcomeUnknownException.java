package io.sagaledger.client.admin;

import java.io.IOException;

/** A write failed, but one of its attempts may have taken effect, or still may. */
public final class OutcomeUnknownException extends IOException {
    private static final long serialVersionUID = 1;

    OutcomeUnknownException(IOException cause) {
        super("the request may have taken effect: " + cause.getMessage(), cause);
    }
}
