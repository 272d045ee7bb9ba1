package io.sagaledger.checker.history;

import java.util.List;
import java.util.Objects;

/**
 * One payment, and the recalls, decisions and refunds that competed for it.
 *
 * @param views every recall and refund that a response showed
 * @param acceptedAmounts the amounts of all accepts that were sent, except those of rejected pacs.004 messages
 * @param returnStatuses the definite answers to all copies of each pacs.004
 * @param refundedAmount the payment's {@code refunded_amount} at the end
 * @param returnedAmount what its payer's balance has regained
 * @param answered whether every request had a definite answer
 */
public record RecallRound(
        String paymentId,
        long amount,
        List<View> views,
        List<Long> acceptedAmounts,
        List<ReturnStatus> returnStatuses,
        long refundedAmount,
        long returnedAmount,
        boolean answered)
        implements Event {
    public RecallRound {
        // Earlier histories have no such field.
        returnStatuses = Objects.requireNonNullElse(returnStatuses, List.of());
    }

    /** {@code transferId} is empty without a transfer. */
    public record ReturnStatus(String returnId, long amount, boolean completed, String transferId) {}

    /** The times are those of the first and the last step. */
    public record View(String id, String kind, String state, long capturedAmount, long startMillis, long endMillis) {
        public boolean hasEnded() {
            return state.equals("completed") || state.equals("compensated");
        }
    }
}
