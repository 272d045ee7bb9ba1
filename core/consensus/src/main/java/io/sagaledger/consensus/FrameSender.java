package io.sagaledger.consensus;

/** The peer transport. It must not block, and may lose, delay, duplicate or reorder frames, but not corrupt them. */
@FunctionalInterface
public interface FrameSender {
    /** Takes ownership of {@code frame}. */
    void sendFrame(int destinationNode, byte[] frame);
}
