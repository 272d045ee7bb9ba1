package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Reads a transfer that the caller may see.
 *
 * @param detectsRefunds whether a transfer that may have refunds is answered as a {@link Response.RefundCandidate}
 */
public record GetTransfer(TransferId id, boolean confirmed, boolean detectsRefunds) implements Request.ForTransfer {
    public static final OperationSpec<GetTransfer> SPEC = new OperationSpec<>(
            17,
            FeatureLevel.LEVEL_1,
            GetTransfer.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            GetTransfer::readFields,
            List.of(new ApiRoute(
                    "get_transfer",
                    "GET /v1/transfers/{id}",
                    Field.toMask(Field.ID, Field.CONSISTENCY),
                    Field.toMask(),
                    ResultShape.STORED_OBJECT,
                    (fields, call) -> TransferReadCall.readTransfer(parseFields(fields), call))));

    public GetTransfer(TransferId id, boolean confirmed) {
        this(id, confirmed, false);
    }

    private static GetTransfer parseFields(RequestFields fields) {
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        return new GetTransfer(FieldParsers.parseTransferId(fields), confirmed, true);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeBoolean(confirmed);
        writer.writeBoolean(detectsRefunds);
    }

    private static GetTransfer readFields(ByteReader reader) {
        return new GetTransfer(TransferId.readFrom(reader), reader.readBoolean(), reader.readBoolean());
    }
}
