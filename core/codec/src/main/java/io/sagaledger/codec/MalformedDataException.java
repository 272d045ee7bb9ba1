package io.sagaledger.codec;

/** Thrown when bytes from a peer or a disk are not a valid encoding. */
public final class MalformedDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedDataException(String message) {
        super(message);
    }
}
