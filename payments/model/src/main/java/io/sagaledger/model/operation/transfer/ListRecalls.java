package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Lists the open recalls that {@code query} would select if they were holds. */
public record ListRecalls(ListHolds query) implements Request.ForShard {
    public static final OperationSpec<ListRecalls> SPEC = new OperationSpec<>(
            223,
            FeatureLevel.LEVEL_5,
            ListRecalls.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            reader -> new ListRecalls(ListHolds.readFields(reader)),
            List.of(ListHolds.createRoute("list_recalls", "GET /v1/recalls", ListRecalls::new, View.RecallPage::new)));

    @Override
    public int shard() {
        return query.shard();
    }

    @Override
    public boolean confirmed() {
        return query.confirmed();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        query.writeFields(writer);
    }
}
