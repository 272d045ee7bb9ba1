package io.sagaledger.transport;

/** Receives the verified frames of peers on the transport's event loop. It must not block. */
@FunctionalInterface
public interface FrameReceiver {
    void onFrame(int sourceNode, Lane lane, int worker, byte[] payload);
}
