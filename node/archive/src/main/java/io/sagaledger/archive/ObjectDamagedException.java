package io.sagaledger.archive;

import java.io.IOException;

/** The store answered with content that fails verification, or persistently fails the reads of only this object. */
public final class ObjectDamagedException extends IOException {
    private static final long serialVersionUID = 1;

    ObjectDamagedException(String message) {
        super(message);
    }

    public ObjectDamagedException(String objectUrl, IOException cause) {
        super(
                "archive object %s is unreadable, although other objects are readable: %s"
                        .formatted(objectUrl, cause.getMessage()),
                cause);
    }

    ObjectDamagedException(String objectUrl, long offset) {
        super("archive object %s is damaged at offset=%d".formatted(objectUrl, offset));
    }
}
