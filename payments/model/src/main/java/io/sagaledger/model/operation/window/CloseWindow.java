package io.sagaledger.model.operation.window;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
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

/** Opens the next window if {@code window} is the open one, and is answered once {@code window} is closed. */
public record CloseWindow(int window) implements Request {
    public static final OperationSpec<CloseWindow> SPEC = new OperationSpec<>(
            200,
            FeatureLevel.LEVEL_5,
            CloseWindow.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            reader -> new CloseWindow(reader.readVarInt()),
            List.of(new ApiRoute(
                    "close_window",
                    "POST /v1/windows/{id}/close",
                    FieldSet.of(Field.ID),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    CloseWindow::executeRoute)));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    private static void executeRoute(RequestFields fields, RouteCall call) {
        int window = GetWindow.parseWindow(fields, Field.ID);
        // A call that must wait for its turn at the totals does so before the write, because its refusal promises no
        // effect.
        call.runFanOut(fields.getShardCount(), new WindowCall(call, fields.getShardCount(), window, null)::closeWindow);
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(window);
    }
}
