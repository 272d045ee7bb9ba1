package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** The side of a transfer whose participant is asked for a verdict. A participant has a separate endpoint for each role. */
public enum ApprovalRole implements Coded {
    PAYER(0, "approve", Step.Name.APPROVE, Reason.DECLINED),
    PAYEE(1, "approve_credit", Step.Name.PAYEE_APPROVE, Reason.PAYEE_DECLINED);

    public static final CodeTable<ApprovalRole> CODES = CodeTable.of(ApprovalRole.class);

    private final int code;
    private final String requestType;
    private final Step.Name step;
    private final Reason declineReason;

    ApprovalRole(int code, String requestType, Step.Name step, Reason declineReason) {
        this.code = code;
        this.requestType = requestType;
        this.step = step;
        this.declineReason = declineReason;
    }

    @Override
    public int getCode() {
        return code;
    }

    /** Returns the {@code type} of an approval line that asks this role, and of the verdict that answers it. */
    public String getRequestType() {
        return requestType;
    }

    /** Returns the only step that a verdict of this role decides. */
    public Step.Name getStep() {
        return step;
    }

    public Reason getDeclineReason() {
        return declineReason;
    }
}
