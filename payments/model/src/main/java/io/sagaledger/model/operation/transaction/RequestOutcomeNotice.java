package io.sagaledger.model.operation.transaction;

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

/** Makes the saga of a pacs.008 send its outcome to the payer's participant, and answers with the transfer. No client sees this operation. */
public record RequestOutcomeNotice(TransferId id) implements Request.ForTransfer {
    public static final OperationSpec<RequestOutcomeNotice> SPEC = new OperationSpec<>(
            241,
            FeatureLevel.LEVEL_6,
            RequestOutcomeNotice.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            reader -> new RequestOutcomeNotice(TransferId.readFrom(reader)),
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
    }
}
