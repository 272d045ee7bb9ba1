package io.sagaledger.checker.history;

import java.util.List;

/**
 * One payment, and the recalls, decisions and refunds that competed for it.
 *
 * @param views every recall and refund that a response showed
 * @param acceptedAmounts the amounts of all accepts that were sent
 * @param refundedAmount the payment's {@code refunded_amount} at the end
 * @param returnedAmount what its payer's balance has regained
 * @param answered whether every request had a definite answer
 */
public record RecallRound(
        String paymentId,
        long amount,
        List<View> views,
        List<Long> acceptedAmounts,
        long refundedAmount,
        long returnedAmount,
        boolean answered)
        implements Event {
    /** The times are those of the first and the last step. */
    public record View(String id, String kind, String state, long capturedAmount, long startMillis, long endMillis) {
        public boolean hasEnded() {
            return state.equals("completed") || state.equals("compensated");
        }
    }
}
