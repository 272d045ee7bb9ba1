package io.sagaledger.relay;

/** Receives the calls of one pull stream in order, on the relay's thread. */
public interface StreamListener {
    /** Why the relay refused or ended a stream. */
    enum CloseReason {
        TOO_MANY_STREAMS,
        NOT_PULLING,
        NODE_UNAVAILABLE,
        NOT_ACKNOWLEDGED,
        INVALID_ACKNOWLEDGEMENT
    }

    void onOpened(long streamId);

    /** Passes whole lines, whose {@code sequence} counts from 1 without gaps. */
    void onLines(byte[] lines);

    /** The last call, unless the client closes the stream. */
    void onClosed(CloseReason reason);
}
