package io.sagaledger.bench.workload;

import io.sagaledger.bench.metrics.LatencyKind;

/** What a generated saga is meant to do, and so which outcome is correct for it. */
enum SagaKind {
    TRANSFER,
    APPROVAL,
    ACCEPTED_HOLD,
    REJECTED_HOLD,
    /** A hold that nobody decides. */
    ABANDONED_HOLD,
    OVER_LIMIT,
    OVER_BALANCE,
    UNKNOWN_PAYEE;

    boolean isHold() {
        return this == ACCEPTED_HOLD || this == REJECTED_HOLD || this == ABANDONED_HOLD;
    }

    boolean mayComplete() {
        return this == TRANSFER || this == APPROVAL || this == ACCEPTED_HOLD;
    }

    /** Returns true if the request itself causes a compensation with this reason. */
    boolean expectsReason(String reason) {
        return switch (this) {
            case TRANSFER, ACCEPTED_HOLD, ABANDONED_HOLD -> false;
            case APPROVAL -> reason.equals("declined");
            case REJECTED_HOLD -> reason.equals("rejected");
            case OVER_LIMIT -> reason.equals("limit_exceeded");
            case OVER_BALANCE -> reason.equals("insufficient_funds");
            case UNKNOWN_PAYEE -> reason.equals("payee_not_found");
        };
    }

    LatencyKind getLatencyKind() {
        return switch (this) {
            case TRANSFER, UNKNOWN_PAYEE -> LatencyKind.TRANSFER;
            case APPROVAL, ACCEPTED_HOLD, REJECTED_HOLD, ABANDONED_HOLD -> LatencyKind.ACKNOWLEDGEMENT;
            case OVER_LIMIT, OVER_BALANCE -> LatencyKind.DECLINE;
        };
    }
}
