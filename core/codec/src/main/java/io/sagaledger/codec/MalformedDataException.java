package io.sagaledger.codec;

import java.io.IOException;

/** Thrown when bytes from a peer or a disk are not a valid encoding. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }

    /** The bytes could not be read, so they may be intact. */
    public MalformedDataException(String message, IOException cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
