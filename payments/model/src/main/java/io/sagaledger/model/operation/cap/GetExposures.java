package io.sagaledger.model.operation.cap;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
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
import org.jspecify.annotations.Nullable;

/** Reads caps and exposures at one consistent cut. {@code participant} is null for all that the caller may see. */
public record GetExposures(@Nullable String participant) implements Request.ParticipantReport {
    public static final OperationSpec<GetExposures> SPEC = new OperationSpec<>(
            211,
            FeatureLevel.LEVEL_5,
            GetExposures.class,
            Authorization.ANY_CALLER,
            WorkClass.CUT,
            ShardKey.CUT,
            Idempotency.NATURAL,
            reader -> new GetExposures(reader.readNullableString()),
            List.of(
                    new ApiRoute(
                            "list_caps",
                            "GET /v1/caps",
                            FieldSet.of(Field.PARTICIPANT),
                            FieldSet.EMPTY,
                            ResultShape.REPORT,
                            ApiRoute.submitParsed(
                                    fields -> new GetExposures(FieldParsers.parseOptionalParticipant(fields)))),
                    new ApiRoute(
                            "get_cap",
                            "GET " + PutCap.PATH,
                            FieldSet.of(Field.NAME, Field.CURRENCY),
                            FieldSet.EMPTY,
                            ResultShape.REPORT,
                            GetExposures::readCap)));

    private static void readCap(RequestFields fields, RouteCall call) {
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        String currency = FieldParsers.parseCurrency(fields);
        call.runFanOut(
                fields.getShardCount() + 1,
                () -> call.submitRequest(
                        call.getPrincipal(),
                        new GetExposures(name),
                        response -> call.sendView(
                                response instanceof Response.Exposures exposures
                                        ? selectCap(exposures, name, currency)
                                        : response)));
    }

    private static View selectCap(Response.Exposures exposures, String name, String currency) {
        return exposures.listExposures().stream()
                .filter(exposure -> exposure.currency().equals(currency) && exposure.capAmount() != null)
                .<View>map(View.CapExposure::new)
                .findFirst()
                .orElseGet(() -> new Response.Problem(
                        ErrorCode.CAP_NOT_FOUND, "participant=%s has no cap in currency=%s".formatted(name, currency)));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeNullableString(participant);
    }
}
