package io.sagaledger.transport;

/** Receives the verified frames of peers on the transport's event loop. It must not block. */
@FunctionalInterface
public interface FrameReceiver {
    void onFrame(int sourceNode, Lane lane, int worker, byte[] payload);

    /** Receives, instead of {@link #onFrame}, the frames of a peer with another {@link TransportConfig#recoveryId}. They must not reach a replica. */
    default void onFrameOfOtherRecovery(int sourceNode, Lane lane, byte[] payload) {}
}
