package io.sagaledger.checker.history;

/**
 * One line that the approving bank received.
 *
 * @param verdict the immediate answer: approved, declined or pending; empty for a notice
 */
public record ApprovalCall(
        long timeMicros,
        String type,
        String transferId,
        long epoch,
        String site,
        boolean signatureValid,
        String verdict)
        implements Event {}
