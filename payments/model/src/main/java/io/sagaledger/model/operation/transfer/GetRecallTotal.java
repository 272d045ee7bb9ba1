package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Executes {@code totalRead} for the original's payer, unless the original has had too many recalls and {@code key} is new. No route shows the result. */
public record GetRecallTotal(GetRefundTotal totalRead, String key) implements Request.ForKey {
    /** Bounds the recalls of one payment within the key period, which share one key hash. */
    public static final int MAX_RECENT_RECALL_COUNT = 16;

    public static final OperationSpec<GetRecallTotal> SPEC = new OperationSpec<>(
            222,
            FeatureLevel.LEVEL_5,
            GetRecallTotal.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            reader -> new GetRecallTotal(GetRefundTotal.readFields(reader), KeyCodec.readKey(reader)),
            List.of());

    @Override
    public long account() {
        return totalRead.account();
    }

    @Override
    public boolean confirmed() {
        return totalRead.confirmed();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        totalRead.writeFields(writer);
        KeyCodec.writeKey(key, writer);
    }
}
