package io.sagaledger.model.operation.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Reads the status of a group. The answer waits until every leg has an id, and for the end of a group that has been decided.
 *
 * @param waitForOutcome whether it also waits for an undecided group
 */
public record GetTransferGroup(TransferId id, boolean waitForOutcome, boolean confirmed)
        implements Request.ForTransfer {
    public static final OperationSpec<GetTransferGroup> SPEC = new OperationSpec<>(
            56,
            FeatureLevel.LEVEL_3,
            GetTransferGroup.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            GetTransferGroup::readFields,
            List.of(new ApiRoute(
                    "get_transfer_group",
                    "GET /v1/transfer-groups/{id}",
                    FieldSet.of(Field.ID, Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.TRANSFER_GROUP,
                    GetTransferGroup::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        boolean confirmed = FieldParsers.parseConfirmed(fields);
        new GroupCall(call).readGroup(new GetTransferGroup(FieldParsers.parseTransferId(fields), false, confirmed));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeBoolean(waitForOutcome);
        writer.writeBoolean(confirmed);
    }

    private static GetTransferGroup readFields(ByteReader reader) {
        return new GetTransferGroup(TransferId.readFrom(reader), reader.readBoolean(), reader.readBoolean());
    }
}
