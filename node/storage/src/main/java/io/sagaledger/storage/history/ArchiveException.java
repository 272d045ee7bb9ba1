package io.sagaledger.storage.history;

import org.jspecify.annotations.Nullable;

/** Thrown when the archive cannot do what a task needs. Clients may see the message, so only the cause names the store. */
public final class ArchiveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean objectLost;

    public ArchiveException(String message, boolean objectLost, @Nullable Throwable cause) {
        super(message, cause);
        this.objectLost = objectLost;
    }

    /** Returns whether the store answered, and the object is missing or damaged. */
    public boolean isObjectLost() {
        return objectLost;
    }
}
