package io.sagaledger.checker.check;

import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.BankPresence;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Transfer;

/** Recognizes the declines that the cluster makes without a verdict while the approving bank is offline. */
final class OfflineDeclines {
    private static final String REASON_CODE = "AB08";
    private static final long OFFLINE_DELAY_MICROS = 5 * Micros.PER_SECOND;

    /** Covers the time in which the owners learn that a stream has opened or closed. */
    private static final long PROPAGATION_MICROS = Micros.PER_SECOND;

    /** Covers the backlog that a fault leaves at the nodes and at the bank, and the offline delay after it. */
    private static final long FAULT_RECOVERY_MICROS = 30 * Micros.PER_SECOND;

    /** Covers {@link #PROPAGATION_MICROS} and the second until a site tries an endpoint again. */
    private static final long RETURN_DELAY_MICROS = 2 * Micros.PER_SECOND;

    /** An owner reaches a majority of the five sites, and so one of any three. */
    private static final int MAJORITY_SITE_COUNT = 3;

    private OfflineDeclines() {}

    /** Returns whether {@code step} declined {@code transfer} as offline, near a fault, after the bank had been absent and got no new request for the offline delay. */
    static boolean isJustified(History history, Transfer transfer, Transfer.Step step) {
        if (!step.name().equals("payee_approve")
                || !"payee_declined".equals(transfer.reason())
                || !REASON_CODE.equals(transfer.reasonCode())) {
            return false;
        }
        long declineMicros = step.parseTimeMicros();
        long startMicros = declineMicros - OFFLINE_DELAY_MICROS + PROPAGATION_MICROS;
        long endMicros = declineMicros - PROPAGATION_MICROS;
        return history.faults.stream()
                        .anyMatch(fault -> fault.startMicros() < declineMicros
                                && declineMicros < fault.endMicros() + FAULT_RECOVERY_MICROS)
                && countSitesWithPresence(history, startMicros, declineMicros - RETURN_DELAY_MICROS)
                        < MAJORITY_SITE_COUNT
                && history.approvalCalls.stream()
                        .noneMatch(call -> call.timeMicros() < endMicros && isSentAfter(history, call, startMicros));
    }

    private static long countSitesWithPresence(History history, long startMicros, long endMicros) {
        return history.bankPresences.stream()
                .filter(presence -> presence.startMicros() >= startMicros && presence.endMicros() <= endMicros)
                .map(BankPresence::site)
                .distinct()
                .count();
    }

    /** The arrival time alone proves nothing, because a fault can delay a line until after the end of its stream. */
    private static boolean isSentAfter(History history, ApprovalCall call, long timeMicros) {
        Transfer transfer = history.finalTransfers.get(call.transferId());
        return call.timeMicros() > timeMicros
                && transfer != null
                && !transfer.steps().isEmpty()
                && transfer.steps().getFirst().parseTimeMicros() > timeMicros;
    }
}
