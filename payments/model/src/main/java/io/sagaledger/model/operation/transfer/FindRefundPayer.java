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

/** Reads the total of the refunds of {@code original} on {@code shard}, which names the account that refunded. No route shows it to the caller. */
public record FindRefundPayer(int shard, TransferId original, boolean confirmed) implements Request.ForShard {
    public static final OperationSpec<FindRefundPayer> SPEC = new OperationSpec<>(
            24,
            FeatureLevel.LEVEL_1,
            FindRefundPayer.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            FindRefundPayer::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        original.writeTo(writer);
        writer.writeBoolean(confirmed);
    }

    private static FindRefundPayer readFields(ByteReader reader) {
        return new FindRefundPayer(reader.readVarInt(), TransferId.readFrom(reader), reader.readBoolean());
    }
}
