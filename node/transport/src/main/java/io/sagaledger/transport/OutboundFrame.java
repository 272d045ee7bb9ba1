package io.sagaledger.transport;

/** A frame on its way from the thread that sends it to the event loop. */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record OutboundFrame(Lane lane, int worker, byte[] payload) {}
