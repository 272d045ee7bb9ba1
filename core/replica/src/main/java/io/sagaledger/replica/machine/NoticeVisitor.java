package io.sagaledger.replica.machine;

/** Takes the values that the {@link EndpointCall} of a notice would have. */
@FunctionalInterface
public interface NoticeVisitor {
    void visitNotice(int participantId, int endpointIndex, long noticeId);
}
