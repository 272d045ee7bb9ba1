package io.sagaledger.archive;

import java.io.IOException;

/** The store answered with content that fails verification. */
public final class ObjectDamagedException extends IOException {
    private static final long serialVersionUID = 1;

    ObjectDamagedException(String message) {
        super(message);
    }

    ObjectDamagedException(String objectUrl, long offset) {
        super("archive object %s is damaged at offset=%d".formatted(objectUrl, offset));
    }
}
