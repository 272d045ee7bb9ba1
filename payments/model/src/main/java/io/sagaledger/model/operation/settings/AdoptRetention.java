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
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes a node's configured retention the replicated one, unless that is already set. */
public record AdoptRetention(Retention retention) implements Request.SettingsWrite {
    public static final OperationSpec<AdoptRetention> SPEC = new OperationSpec<>(
            32,
            AdoptRetention.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            AdoptRetention::readFields,
            List.of());

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        return settings.retention() == null
                ? null
                : new Response.Problem(ErrorCode.CONFLICT, "the retention is already set to " + settings.retention());
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withRetention(retention);
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withRetention(retention);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        retention.writeTo(writer);
    }

    private static AdoptRetention readFields(ByteReader reader) {
        return new AdoptRetention(Retention.readFrom(reader));
    }
}
