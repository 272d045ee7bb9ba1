package io.sagaledger.transport.session;

/** Receives the complete frames of a session. */
@FunctionalInterface
public interface FrameConsumer {
    void onFrame(int laneCode, int worker, byte[] payload);
}
