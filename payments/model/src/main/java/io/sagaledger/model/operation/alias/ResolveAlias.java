package io.sagaledger.model.operation.alias;

import io.sagaledger.codec.RowLayout;
import io.sagaledger.codec.RowRecord;
import io.sagaledger.model.AliasHash;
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

/**
 * Asks a replica for the attestation of an alias. No client sees it.
 *
 * @param delayed whether a confirmed read first waits for a later log entry, which can end a fence
 */
public record ResolveAlias(AliasHash alias, boolean confirmed, boolean delayed)
        implements Request.ForAlias, RowOperation {
    private static final long DELAY_MILLIS = 50;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final int HIGH_BITS = LAYOUT.addFixedWidthColumn();
    private static final int LOW_BITS = LAYOUT.addFixedWidthColumn();
    private static final int CONFIRMED = LAYOUT.addColumn();
    private static final int DELAYED = LAYOUT.addColumn();

    public static final OperationSpec<ResolveAlias> SPEC = new OperationSpec<>(
            232,
            FeatureLevel.LEVEL_5,
            ResolveAlias.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.ALIAS,
            Idempotency.NATURAL,
            new RowDecoder<>(
                    LAYOUT,
                    (row, _) -> new ResolveAlias(
                            new AliasHash(row.get(HIGH_BITS), row.get(LOW_BITS)),
                            row.get(CONFIRMED) != 0,
                            row.get(DELAYED) != 0)),
            List.of());

    @Override
    public long getMinLogTimeMillis(long nowMillis) {
        return delayed ? nowMillis + DELAY_MILLIS : 0;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void copyTo(RowRecord target) {
        target.startRecord(SPEC.code(), LAYOUT.getColumnCount());
        target.set(HIGH_BITS, alias.highBits());
        target.set(LOW_BITS, alias.lowBits());
        target.set(CONFIRMED, confirmed ? 1 : 0);
        target.set(DELAYED, delayed ? 1 : 0);
    }
}
