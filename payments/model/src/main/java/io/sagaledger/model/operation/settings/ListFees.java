package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.View;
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

/** Reads the fee schedules. */
public record ListFees(boolean confirmed) implements Request {
    public static final OperationSpec<ListFees> SPEC = new OperationSpec<>(
            29,
            FeatureLevel.LEVEL_2,
            ListFees.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            ListFees::readFields,
            List.of(new ApiRoute(
                    null,
                    "GET /v1/fees",
                    FieldSet.of(Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ListFees::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        call.submitSettingsRequest(
                new ListFees(FieldParsers.parseConfirmed(fields)), excerpt -> new View.Fees(excerpt.fees()));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeBoolean(confirmed);
    }

    private static ListFees readFields(ByteReader reader) {
        return new ListFees(reader.readBoolean());
    }
}
