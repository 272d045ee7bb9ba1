package io.sagaledger.model.operation.window;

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

/** Lists up to {@code limit} windows, from {@code newestWindow} backwards. That is 0 for the open window. */
public record ListWindows(long newestWindow, int limit) implements Request {
    private static final int MAX_PAGE_SIZE = 250;

    public static final OperationSpec<ListWindows> SPEC = new OperationSpec<>(
            202,
            FeatureLevel.LEVEL_5,
            ListWindows.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            reader -> new ListWindows(reader.readVarLong(), reader.readVarInt()),
            List.of(new ApiRoute(
                    "list_windows",
                    "GET /v1/windows",
                    FieldSet.of(Field.LIMIT, Field.CURSOR),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ApiRoute.submitParsed(fields -> new ListWindows(
                            FieldParsers.parsePageCursor(fields),
                            FieldParsers.parsePageSize(fields, MAX_PAGE_SIZE))))));

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(newestWindow);
        writer.writeVarLong(limit);
    }
}
