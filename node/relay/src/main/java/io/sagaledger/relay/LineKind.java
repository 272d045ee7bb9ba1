package io.sagaledger.relay;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.engine.step.ApproveStep;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Reason;

/** What a line asks or reports, as far as a relay needs to know. */
public enum LineKind implements Coded {
    REQUEST(0),
    CREDITED(1),
    /** The notified participant has declined the payment. */
    DECLINED(2),
    EXPIRED(3),
    /** Any other compensation. */
    CANCELED(4),
    /** Declined with AB08, because the notified payee was offline. */
    OFFLINE(5),
    /** The request or the outcome of a recall. */
    RECALL(6);

    static final CodeTable<LineKind> CODES = CodeTable.of(LineKind.class);

    private final int code;

    LineKind(int code) {
        this.code = code;
    }

    static LineKind of(ApprovalTask task) {
        ApprovalTask.Description description = task.description();
        return switch (task.type()) {
            case REQUEST -> REQUEST;
            case CREDIT_NOTICE -> CREDITED;
            case RECALL_REQUESTED, RECALL_COMPLETED, RECALL_COMPENSATED -> RECALL;
            case CANCEL_NOTICE -> description == null ? CANCELED : classifyCancel(task.role(), description);
        };
    }

    private static LineKind classifyCancel(ApprovalRole role, ApprovalTask.Description description) {
        if (description.reason() != role.getDeclineReason()) {
            return description.reason() == Reason.EXPIRED ? EXPIRED : CANCELED;
        }
        return ApproveStep.OFFLINE_PAYEE_REASON_CODE.equals(
                        description.details().attributes().getReasonCode())
                ? OFFLINE
                : DECLINED;
    }

    @Override
    public int getCode() {
        return code;
    }
}
