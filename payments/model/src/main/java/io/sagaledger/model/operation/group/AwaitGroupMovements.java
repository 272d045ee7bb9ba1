package io.sagaledger.model.operation.group;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Waits until {@code shard} has applied its credits and settlements of committed groups, which a cut has counted in advance. */
public record AwaitGroupMovements(int shard, List<TransferId> groupIds) implements Request.ForShard {
    public static final OperationSpec<AwaitGroupMovements> SPEC = new OperationSpec<>(
            57,
            FeatureLevel.LEVEL_3,
            AwaitGroupMovements.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            reader -> new AwaitGroupMovements(reader.readVarInt(), reader.readList(TransferId::readFrom)),
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeList(groupIds, TransferId::writeTo);
    }
}
