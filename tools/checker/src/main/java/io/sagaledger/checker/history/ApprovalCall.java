package io.sagaledger.checker.history;

import org.jspecify.annotations.Nullable;

/**
 * One line that the approving bank received.
 *
 * @param verdict the immediate answer: approved, declined or pending; empty for a notice
 * @param streamSite that of the message stream, or null if the line was posted
 */
public record ApprovalCall(
        long timeMicros,
        String type,
        String transferId,
        long epoch,
        String site,
        boolean signatureValid,
        String verdict,
        @Nullable String streamSite)
        implements Event {
    public ApprovalCall(
            long timeMicros,
            String type,
            String transferId,
            long epoch,
            String site,
            boolean signatureValid,
            String verdict) {
        this(timeMicros, type, transferId, epoch, site, signatureValid, verdict, null);
    }
}
