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

/** The owner of {@code epoch} declines the saga {@code id} instead of asking the payee's participant, which is offline. */
public record DeclineOfflinePayee(TransferId id, long epoch) implements Request.ForTransfer {
    public static final OperationSpec<DeclineOfflinePayee> SPEC = new OperationSpec<>(
            54,
            FeatureLevel.LEVEL_6,
            DeclineOfflinePayee.class,
            Authorization.OPERATOR,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            DeclineOfflinePayee::readFields,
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

    private static DeclineOfflinePayee readFields(ByteReader reader) {
        return new DeclineOfflinePayee(TransferId.readFrom(reader), reader.readVarLong());
    }
}
