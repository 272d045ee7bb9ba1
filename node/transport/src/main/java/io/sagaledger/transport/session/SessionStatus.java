package io.sagaledger.transport.session;

/**
 * The state of the sending end of a session.
 *
 * @param hasStream whether the session has a TCP connection
 * @param hasDatagramPath whether full-size datagrams reach the receiver, and its datagrams return
 * @param lossy whether packets were lost recently, or there is no stream
 */
public record SessionStatus(boolean hasStream, boolean hasDatagramPath, boolean lossy) {
    public static final SessionStatus NONE = new SessionStatus(false, false, false);

    public boolean usesDatagrams() {
        return lossy && hasDatagramPath;
    }
}
