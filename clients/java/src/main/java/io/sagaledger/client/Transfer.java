package io.sagaledger.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transfer, hold, refund, deposit or withdrawal. A decline is {@code COMPENSATED} with a {@code reason}. Times are RFC 3339. */
public record Transfer(
        String id,
        String key,
        long payer,
        long payee,
        long amount,
        long fee,
        String currency,
        State state,
        long capturedAmount,
        @Nullable String reason,
        @Nullable String deadline,
        @Nullable String reference,
        List<Step> steps) {
    public enum State {
        APPROVING,
        HELD,
        CREDITING,
        COMPLETED,
        COMPENSATED
    }

    /** An executed step, with the site and epoch of its owner. */
    public record Step(String name, String site, long epoch, String time) {}
}
