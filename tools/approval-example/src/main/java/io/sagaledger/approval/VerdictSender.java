package io.sagaledger.approval;

/** Submits late verdicts to {@code POST /v1/transfers/{id}/verdict}. */
@FunctionalInterface
public interface VerdictSender {
    /** Called on the endpoint's event loop. It must not block. */
    void sendVerdict(LateVerdict verdict);
}
