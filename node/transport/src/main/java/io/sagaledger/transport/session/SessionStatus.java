package io.sagaledger.transport.session;

/**
 * The state of the sending end of a session.
 *
 * @param hasStream whether the session has a TCP connection
 * @param hasDatagramPath whether full-size datagrams reach the receiver, and its datagrams return
 * @param lossy whether packets were lost recently, or there is no stream
 * @param queueDelayNanos the least time that a packet of the last round trip waited in the network
 */
public record SessionStatus(boolean hasStream, boolean hasDatagramPath, boolean lossy, long queueDelayNanos) {
    public static final SessionStatus NONE = new SessionStatus(false, false, false, 0);

    public boolean usesDatagrams() {
        return lossy && hasDatagramPath;
    }
}
