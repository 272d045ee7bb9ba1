package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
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
import java.util.Objects;

/** Reads the retention periods that apply. */
public record GetRetention(boolean confirmed) implements Request {
    public static final OperationSpec<GetRetention> SPEC = new OperationSpec<>(
            30,
            FeatureLevel.LEVEL_2,
            GetRetention.class,
            Authorization.ANY_CALLER,
            WorkClass.CONTROL_READ,
            ShardKey.CONTROL,
            Idempotency.NATURAL,
            GetRetention::readFields,
            List.of(
                    new ApiRoute(
                            "get_retention",
                            "GET /v1/retention",
                            FieldSet.of(Field.CONSISTENCY),
                            FieldSet.EMPTY,
                            ResultShape.STORED_OBJECT,
                            GetRetention::executeRoute),
                    new ApiRoute(
                            "get_settings_version",
                            "GET /v1/settings-version",
                            FieldSet.EMPTY,
                            FieldSet.EMPTY,
                            ResultShape.STORED_OBJECT,
                            // Every excerpt has the version, and that of the retention is the smallest.
                            (_, call) -> call.submitSettingsRequest(
                                    new GetRetention(true), excerpt -> new View.SettingsVersion(excerpt.version())))));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        call.submitSettingsRequest(new GetRetention(FieldParsers.parseConfirmed(fields)), GetRetention::createView);
    }

    static View createView(Settings excerpt) {
        return new View.RetentionPeriods(Objects.requireNonNull(excerpt.retention()));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeBoolean(confirmed);
    }

    private static GetRetention readFields(ByteReader reader) {
        return new GetRetention(reader.readBoolean());
    }
}
