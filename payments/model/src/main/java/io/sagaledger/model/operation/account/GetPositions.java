package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums the completed payments at one consistent cut. {@code participant} is null for all that the caller may see. */
public record GetPositions(@Nullable String participant) implements Request.ParticipantReport {
    public static final OperationSpec<GetPositions> SPEC = new OperationSpec<>(
            80,
            FeatureLevel.LEVEL_3,
            GetPositions.class,
            Authorization.ANY_CALLER,
            WorkClass.CUT,
            ShardKey.CUT,
            Idempotency.NATURAL,
            reader -> new GetPositions(reader.readNullableString()),
            List.of(new ApiRoute(
                    "get_positions",
                    "GET /v1/positions",
                    FieldSet.of(Field.PARTICIPANT),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ApiRoute.submitParsed(fields -> new GetPositions(FieldParsers.parseOptionalParticipant(fields))))));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeNullableString(participant);
    }
}
