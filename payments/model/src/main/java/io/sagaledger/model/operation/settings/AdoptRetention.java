package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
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

/**
 * Applies a node's {@code retention_hours} unless the operator has set the retention. It never shortens a period, so the longest
 * value of any node wins.
 */
public record AdoptRetention(int retentionHours) implements Request.SettingsWrite {
    public static final OperationSpec<AdoptRetention> SPEC = new OperationSpec<>(
            32,
            FeatureLevel.LEVEL_2,
            AdoptRetention.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            AdoptRetention::readFields,
            List.of());

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        return !changesRetention(settings)
                ? new Response.Problem(
                        ErrorCode.CONFLICT,
                        "retentionHours=%d does not change %s".formatted(retentionHours, settings.retention()))
                : null;
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withRetention(mergeRetention(settings));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withRetention(settings.retention());
    }

    public boolean changesRetention(Settings settings) {
        return !mergeRetention(settings).equals(settings.retention());
    }

    private Retention mergeRetention(Settings settings) {
        Retention current = Objects.requireNonNullElse(settings.retention(), Retention.createDefault(retentionHours));
        return current.setByOperator() ? current : current.extendPeriods(retentionHours);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(retentionHours);
    }

    private static AdoptRetention readFields(ByteReader reader) {
        return new AdoptRetention(reader.readVarInt());
    }
}
