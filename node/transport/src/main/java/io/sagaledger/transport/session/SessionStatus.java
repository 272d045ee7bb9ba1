package io.sagaledger.transport.session;

/**
 * The state of the sending end of a session.
 *
 * @param hasDatagramPath whether datagrams pass in both directions
 * @param usesDatagrams whether data travels as datagrams, because packets were lost recently
 */
public record SessionStatus(boolean hasDatagramPath, boolean usesDatagrams) {
    public static final SessionStatus NONE = new SessionStatus(false, false);
}
