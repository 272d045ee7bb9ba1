package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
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
import java.util.function.Function;

/**
 * Reads all of the control shard's settings, whose size grows with the number of participants.
 *
 * @param knownVersion unless the settings are newer than this, the response has {@link Settings#EMPTY} instead
 */
public record GetSettings(boolean confirmed, long knownVersion) implements Request {
    public static final OperationSpec<GetSettings> SPEC = new OperationSpec<>(
            20,
            FeatureLevel.LEVEL_1,
            GetSettings.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            GetSettings::readFields,
            List.of(
                    createRoute("/v1/participants", View.Participants::new),
                    createRoute("/v1/operators", settings -> new View.Operators(settings.operatorTokens()))));

    public GetSettings(boolean confirmed) {
        this(confirmed, Settings.EMPTY.version());
    }

    private static ApiRoute createRoute(String path, Function<Settings, View> viewFactory) {
        return new ApiRoute(
                null,
                "GET " + path,
                FieldSet.of(Field.CONSISTENCY),
                FieldSet.EMPTY,
                ResultShape.REPORT,
                (fields, call) -> executeRoute(fields, call, viewFactory));
    }

    private static void executeRoute(RequestFields fields, RouteCall call, Function<Settings, View> viewFactory) {
        call.submitRequest(
                call.getPrincipal(),
                new GetSettings(FieldParsers.parseConfirmed(fields)),
                response -> call.sendView(
                        response instanceof Response.CurrentSettings(Settings settings)
                                ? viewFactory.apply(settings)
                                : response));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeBoolean(confirmed);
        writer.writeVarLong(knownVersion);
    }

    private static GetSettings readFields(ByteReader reader) {
        return new GetSettings(reader.readBoolean(), reader.readVarLong());
    }
}
