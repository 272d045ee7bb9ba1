package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sets a property if its value is {@code expectedValue}, and answers {@code CONFLICT} otherwise. */
public record PutProperty(String name, @Nullable String expectedValue, String value) implements Request.SettingsWrite {
    public static final OperationSpec<PutProperty> SPEC = new OperationSpec<>(
            14,
            FeatureLevel.LEVEL_1,
            PutProperty.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            PutProperty::readFields,
            List.of());

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        String currentValue = settings.properties().get(name);
        return Objects.equals(currentValue, expectedValue)
                ? null
                : new Response.Problem(
                        ErrorCode.CONFLICT,
                        "property name=%s has value=%s, expected %s".formatted(name, currentValue, expectedValue));
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withProperties(settings.properties().plus(name, value));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withProperties(settings.properties());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        writer.writeNullableString(expectedValue);
        writer.writeString(value);
    }

    private static PutProperty readFields(ByteReader reader) {
        return new PutProperty(reader.readString(), reader.readNullableString(), reader.readString());
    }
}
