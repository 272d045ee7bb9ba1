package io.sagaledger.model.operation.audit;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.OperatorAction;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Adds an action that no shard executes, such as a backup, to the audit log. The operator with {@code tokenId} is its actor. */
public record RecordAction(int tokenId, OperatorAction action) implements Request {
    public static final OperationSpec<RecordAction> SPEC = new OperationSpec<>(
            112,
            FeatureLevel.LEVEL_3,
            RecordAction.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            reader -> new RecordAction(reader.readVarInt(), OperatorAction.readFrom(reader)),
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(tokenId);
        action.writeTo(writer);
    }
}
