package io.sagaledger.simulator.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A device error that the simulation injected, and therefore a valid reason for a node to stop. */
public final class InjectedIoException extends IOException {
    private static final long serialVersionUID = 1;

    InjectedIoException(String message) {
        super(message);
    }

    public static boolean isCauseOf(@Nullable Throwable error) {
        return error != null && (error instanceof InjectedIoException || isCauseOf(error.getCause()));
    }
}
