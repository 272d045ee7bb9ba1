package io.sagaledger.gateway;

/** The node's source of the approval requests and notices that participants pull. Every method is thread-safe and does not block. */
public interface MessageStreams {
    /** Why the node refused or ended a stream. */
    enum CloseReason {
        /** The participant already has {@code max_streams} streams in the cluster. */
        TOO_MANY_STREAMS,
        /** The participant does not exist, or its delivery is not {@code pull}. */
        NOT_PULLING,
        /** The node has no quorum, is unhealthy or stops. Another node can serve the stream. */
        NODE_UNAVAILABLE,
        /** A line has stayed unacknowledged for 10 s. */
        NOT_ACKNOWLEDGED,

        /** An acknowledgement named a sequence that the stream has not sent. */
        INVALID_ACKNOWLEDGEMENT
    }

    /** Receives the calls of one stream in order, on a thread of the node. It must not block. */
    interface Listener {
        /** Precedes all lines. {@code streamId} is positive, and names this node. */
        void onOpened(long streamId);

        /** Passes whole NDJSON lines, whose {@code sequence} counts from 1 without gaps. The listener keeps {@code lines}. */
        void onLines(byte[] lines);

        /** The last call, and the only one for a refused stream. */
        void onClosed(CloseReason reason);
    }

    /** The gateway's handle of a stream. */
    interface Stream {
        /** While a stream is not writable, the node holds its lines back, and sends them another way after 1 s. */
        void setWritable(boolean isWritable);

        /** Reports that the client has gone. The listener can still get calls that were under way. */
        void close();
    }

    /** Opens a stream of {@code participantId} at this node, which is writable at first. */
    Stream openStream(int participantId, Listener listener);

    /**
     * Acknowledges the lines of a stream at any node up to and including {@code sequence}. It has no effect if that stream has ended,
     * belongs to another participant or has not sent {@code sequence}. The lines of a lost acknowledgement are sent again.
     */
    void acknowledgeLines(int participantId, long streamId, long sequence);
}
