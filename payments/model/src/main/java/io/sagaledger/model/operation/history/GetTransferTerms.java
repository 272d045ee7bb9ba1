package io.sagaledger.model.operation.history;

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

/** Reads the transfers that entries name. It has no route, and the gateway uses the result only for entries that the caller may see. */
public record GetTransferTerms(int shard, List<TransferId> ids, boolean confirmed) implements Request.ForShard {
    public static final OperationSpec<GetTransferTerms> SPEC = new OperationSpec<>(
            65,
            FeatureLevel.LEVEL_3,
            GetTransferTerms.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            GetTransferTerms::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(shard);
        writer.writeList(ids, TransferId::writeTo);
        writer.writeBoolean(confirmed);
    }

    private static GetTransferTerms readFields(ByteReader reader) {
        return new GetTransferTerms(reader.readVarInt(), reader.readList(TransferId::readFrom), reader.readBoolean());
    }
}
