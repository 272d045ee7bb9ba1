package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Problems;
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
import org.jspecify.annotations.Nullable;

/** Applies {@code change} only to a participant that exists, so that a misspelled name is an error. */
public record UpdateParticipant(PutParticipant change) implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<UpdateParticipant> SPEC = new OperationSpec<>(
            45,
            FeatureLevel.LEVEL_3,
            UpdateParticipant.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            reader -> new UpdateParticipant(PutParticipant.SPEC.decoder().apply(reader)),
            List.of(PutParticipant.createRoute("update_participant", "PATCH", UpdateParticipant::new)));

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        return settings.participants().containsKey(change.name())
                ? change.findProblem(settings, issuedTokens)
                : Problems.createParticipantNotFound(change.name());
    }

    @Override
    public Request withoutGeneratedFields() {
        return new UpdateParticipant((PutParticipant) change.withoutGeneratedFields());
    }

    @Override
    public Settings applyTo(Settings settings) {
        return change.applyTo(settings);
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return change.selectExcerpt(settings);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        change.writeFields(writer);
    }
}
