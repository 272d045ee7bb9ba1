package io.sagaledger.checker.history;

import java.util.List;

/**
 * One round of payments between accounts that nothing else uses. Every request is repeated until it has a result, and rounds of one kind
 * do not overlap.
 *
 * @param calls in the order of their responses
 */
public record CreditRace(Kind kind, List<Call> calls) implements Event {
    /**
     * Except in {@link #SPENDING}, a round reads one payee, and pays it distinct powers of two while it is being restricted. It reads the payee
     * again after the acknowledgement and after the last payment, and then lifts the restriction.
     */
    public enum Kind {
        /** Each account of a ring spends its whole balance as soon as a response shows that it has arrived. */
        SPENDING,
        CLOSURE,
        SUSPENSION,
        CREDIT_APPROVAL
    }
}
