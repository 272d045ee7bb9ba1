package io.sagaledger.relay;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.engine.table.ApprovalTask;
import io.sagaledger.model.Reason;

/** What a line asks or reports, as far as a relay needs to know. */
public enum LineKind implements Coded {
    REQUEST(0),
    CREDITED(1),
    /** The notified participant has declined the payment, or was unavailable. */
    DECLINED(2),
    EXPIRED(3),
    /** Any other compensation. */
    CANCELED(4);

    static final CodeTable<LineKind> CODES = CodeTable.of(LineKind.class);

    private final int code;

    LineKind(int code) {
        this.code = code;
    }

    static LineKind of(ApprovalTask task) {
        Reason reason = task.description() == null ? null : task.description().reason();
        return switch (task.type()) {
            case REQUEST -> REQUEST;
            case CREDIT_NOTICE -> CREDITED;
            case CANCEL_NOTICE ->
                reason == task.role().getDeclineReason() ? DECLINED : reason == Reason.EXPIRED ? EXPIRED : CANCELED;
        };
    }

    @Override
    public int getCode() {
        return code;
    }
}
