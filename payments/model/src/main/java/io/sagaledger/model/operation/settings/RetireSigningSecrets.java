package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Problems;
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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Removes all signing secrets of the participant {@code name} but the newest. */
public record RetireSigningSecrets(String name) implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<RetireSigningSecrets> SPEC = new OperationSpec<>(
            115,
            FeatureLevel.LEVEL_3,
            RetireSigningSecrets.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            reader -> new RetireSigningSecrets(reader.readString()),
            List.of(new ApiRoute(
                    "retire_signing_secrets",
                    "DELETE /v1/participants/{name}/signing-secret/previous",
                    FieldSet.of(Field.NAME, Field.KEY),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    RetireSigningSecrets::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        call.submitSettingsRequest(
                new RetireSigningSecrets(name), excerpt -> new View.SigningSecret(excerpt.getParticipant(name)));
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        return settings.participants().containsKey(name) ? null : Problems.createParticipantNotFound(name);
    }

    @Override
    public Settings applyTo(Settings settings) {
        Settings.Participant participant = settings.getParticipant(name);
        return settings.withParticipant(participant.withSigningSecrets(participant.signingSecret(), List.of()));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withParticipant(settings.getParticipant(name));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
    }
}
