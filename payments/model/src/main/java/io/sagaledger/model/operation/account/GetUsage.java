package io.sagaledger.model.operation.account;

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

/** Counts each participant's accounts and open sagas at one consistent cut. The gateway adds the request rates. */
public record GetUsage() implements Request.ParticipantReport {
    public static final OperationSpec<GetUsage> SPEC = new OperationSpec<>(
            82,
            FeatureLevel.LEVEL_3,
            GetUsage.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_CUT,
            ShardKey.CUT,
            Idempotency.NATURAL,
            _ -> new GetUsage(),
            List.of(new ApiRoute(
                    "get_usage",
                    "GET /v1/usage",
                    FieldSet.EMPTY,
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ApiRoute.submitParsed(_ -> new GetUsage()))));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {}
}
