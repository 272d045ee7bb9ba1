package io.sagaledger.model.operation.cluster;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Sums all shards at one consistent cut: their running totals, or their account and hold records if {@code deep}. */
public record GetAudit(boolean deep) implements Request.CutQuery {
    public static final OperationSpec<GetAudit> SPEC = new OperationSpec<>(
            22,
            FeatureLevel.LEVEL_1,
            GetAudit.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_CUT,
            ShardKey.CUT,
            Idempotency.NATURAL,
            GetAudit::readFields,
            List.of(new ApiRoute(
                    null,
                    "GET /v1/audit",
                    FieldSet.of(Field.DEEP),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ApiRoute.submitParsed(GetAudit::parseFields))));

    private static GetAudit parseFields(RequestFields fields) {
        return new GetAudit(fields.getBooleanOrDefault(Field.DEEP, false));
    }

    @Override
    public boolean capturesSnapshot() {
        return deep;
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeBoolean(deep);
    }

    private static GetAudit readFields(ByteReader reader) {
        return new GetAudit(reader.readBoolean());
    }
}
