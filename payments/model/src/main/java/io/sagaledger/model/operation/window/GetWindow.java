package io.sagaledger.model.operation.window;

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
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a window's state, and the names of the participants whose totals the caller may see. {@code participant} is null for all of those. */
public record GetWindow(int window, @Nullable String participant) implements Request {
    public static final OperationSpec<GetWindow> SPEC = new OperationSpec<>(
            201,
            FeatureLevel.LEVEL_5,
            GetWindow.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            reader -> new GetWindow(reader.readVarInt(), reader.readNullableString()),
            List.of(new ApiRoute(
                    "get_window",
                    "GET /v1/windows/{id}",
                    FieldSet.of(Field.ID, Field.PARTICIPANT),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    GetWindow::executeRoute)));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    public static int parseWindow(RequestFields fields, Field field) {
        return (int) fields.getInteger(field, 1, Integer.MAX_VALUE);
    }

    private static void executeRoute(RequestFields fields, RouteCall call) {
        new WindowCall(
                        call,
                        fields.getShardCount(),
                        parseWindow(fields, Field.ID),
                        FieldParsers.parseOptionalParticipant(fields))
                .readWindow(call::sendView);
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(window);
        writer.writeNullableString(participant);
    }
}
