package io.sagaledger.model.operation.cluster;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.ShardCapacity;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Sets how far the state of {@code shard} may grow. Its owner logs this. */
public record SetCapacity(int shard, ShardCapacity capacity) implements Request.ForShard {
    public static final OperationSpec<SetCapacity> SPEC = new OperationSpec<>(
            40,
            FeatureLevel.LEVEL_2,
            SetCapacity.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.EXPLICIT,
            Idempotency.NONE,
            SetCapacity::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        capacity.writeTo(writer);
    }

    private static SetCapacity readFields(ByteReader reader) {
        return new SetCapacity(reader.readVarInt(), ShardCapacity.readFrom(reader));
    }
}
