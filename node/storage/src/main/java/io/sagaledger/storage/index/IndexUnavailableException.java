package io.sagaledger.storage.index;

import org.jspecify.annotations.Nullable;

/** Thrown when a lookup needs a part of the index that is damaged or has not been rebuilt yet. */
public final class IndexUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    IndexUnavailableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
