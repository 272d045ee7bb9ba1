package io.sagaledger.model.operation.fee;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Sums the fees in {@code currency} that no sweep has moved to an account, at one consistent cut. */
public record GetAccruedFees(String currency) implements Request.CutQuery {
    public static final OperationSpec<GetAccruedFees> SPEC = new OperationSpec<>(
            27,
            FeatureLevel.LEVEL_2,
            GetAccruedFees.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_CUT,
            ShardKey.CUT,
            Idempotency.NATURAL,
            GetAccruedFees::readFields,
            List.of(new ApiRoute(
                    "get_accrued_fees",
                    "GET /v1/fees/{currency}/accrued",
                    FieldSet.of(Field.CURRENCY),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    ApiRoute.submitParsed(GetAccruedFees::parseFields))));

    private static GetAccruedFees parseFields(RequestFields fields) {
        return new GetAccruedFees(FieldParsers.parseCurrency(fields));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(currency);
    }

    private static GetAccruedFees readFields(ByteReader reader) {
        return new GetAccruedFees(reader.readString());
    }
}
