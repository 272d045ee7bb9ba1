package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Asks the nearest replica, which may lag, for the attestation of {@code account}. No client sees it. */
public record FindPayee(long account) implements Request.ForAccount, RowOperation {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();

    public static final OperationSpec<FindPayee> SPEC = new OperationSpec<>(
            52,
            FeatureLevel.LEVEL_3,
            FindPayee.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            new RowDecoder<>(LAYOUT, (row, _) -> new FindPayee(row.get(ACCOUNT))),
            List.of());

    @Override
    public boolean confirmed() {
        return false;
    }

    /** An irrevocable credit that cannot commit would delay every read of its payer. */
    @Override
    public boolean needsQuorum() {
        return true;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        target.set(ACCOUNT, account);
    }
}
