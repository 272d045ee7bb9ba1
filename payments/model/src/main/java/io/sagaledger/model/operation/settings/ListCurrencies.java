package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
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

/** Reads the registered currencies. */
public record ListCurrencies(boolean confirmed) implements Request {
    public static final OperationSpec<ListCurrencies> SPEC = new OperationSpec<>(
            84,
            FeatureLevel.LEVEL_3,
            ListCurrencies.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            reader -> new ListCurrencies(reader.readBoolean()),
            List.of(new ApiRoute(
                    "list_currencies",
                    "GET /v1/currencies",
                    FieldSet.of(Field.CONSISTENCY),
                    FieldSet.EMPTY,
                    ResultShape.REPORT,
                    ListCurrencies::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        call.submitSettingsRequest(
                new ListCurrencies(FieldParsers.parseConfirmed(fields)),
                excerpt -> new View.Currencies(excerpt.registeredCurrencies()));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeBoolean(confirmed);
    }
}
