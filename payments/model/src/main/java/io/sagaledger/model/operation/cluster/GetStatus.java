package io.sagaledger.model.operation.cluster;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Collects the status of this site's replicas. Needs no quorum. */
public record GetStatus() implements Request {
    public static final OperationSpec<GetStatus> SPEC = new OperationSpec<>(
            23,
            FeatureLevel.LEVEL_1,
            GetStatus.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            GetStatus::readFields,
            List.of(new ApiRoute(
                    null,
                    "GET /v1/status",
                    FieldSet.EMPTY,
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ApiRoute.submitParsed(_ -> new GetStatus()))));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {}

    private static GetStatus readFields(ByteReader reader) {
        return new GetStatus();
    }
}
