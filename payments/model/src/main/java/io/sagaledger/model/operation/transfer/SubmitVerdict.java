package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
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

/** The payer's participant answers the approval call that the owner of {@code epoch} made. */
public record SubmitVerdict(TransferId id, boolean approved, long epoch) implements Request.ForTransfer {
    public static final OperationSpec<SubmitVerdict> SPEC = new OperationSpec<>(
            9,
            FeatureLevel.LEVEL_1,
            SubmitVerdict.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            SubmitVerdict::readFields,
            List.of(new ApiRoute(
                    "submit_verdict",
                    "POST /v1/transfers/{id}/verdict",
                    Field.toMask(Field.ID),
                    Field.toMask(Field.APPROVED, Field.EPOCH),
                    ResultShape.STORED_OBJECT,
                    ApiRoute.submitParsed(SubmitVerdict::parseFields))));

    private static SubmitVerdict parseFields(RequestFields fields) {
        boolean approved = fields.getBoolean(Field.APPROVED);
        long epoch = fields.getInteger(Field.EPOCH, 0, RequestFields.MAX_INTEGER);
        return new SubmitVerdict(FieldParsers.parseTransferId(fields), approved, epoch);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeBoolean(approved);
        writer.writeVarLong(epoch);
    }

    private static SubmitVerdict readFields(ByteReader reader) {
        return new SubmitVerdict(TransferId.readFrom(reader), reader.readBoolean(), reader.readVarLong());
    }
}
