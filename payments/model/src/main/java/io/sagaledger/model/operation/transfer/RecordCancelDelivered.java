package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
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

/** Records that an endpoint received the cancel notice that the owner of {@code epoch} sent. */
public record RecordCancelDelivered(TransferId id, long epoch) implements Request.ForTransfer {
    public static final OperationSpec<RecordCancelDelivered> SPEC = new OperationSpec<>(
            25,
            FeatureLevel.LEVEL_2,
            RecordCancelDelivered.class,
            Authorization.OPERATOR,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            RecordCancelDelivered::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeVarLong(epoch);
    }

    private static RecordCancelDelivered readFields(ByteReader reader) {
        return new RecordCancelDelivered(TransferId.readFrom(reader), reader.readVarLong());
    }
}
