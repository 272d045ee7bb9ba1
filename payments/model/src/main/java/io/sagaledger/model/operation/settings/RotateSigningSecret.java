package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Tokens;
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

/** Gives the participant {@code name} a new signing secret. The earlier ones sign too until they are retired. */
public record RotateSigningSecret(String name, String signingSecret)
        implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<RotateSigningSecret> SPEC = new OperationSpec<>(
            114,
            FeatureLevel.LEVEL_3,
            RotateSigningSecret.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            reader -> new RotateSigningSecret(reader.readString(), reader.readString()),
            List.of(new ApiRoute(
                    "rotate_signing_secret",
                    "POST /v1/participants/{name}/signing-secret",
                    FieldSet.of(Field.NAME, Field.KEY),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    RotateSigningSecret::executeRoute)));

    /** Each secret costs one HMAC per post. */
    private static final int MAX_PREVIOUS_SECRET_COUNT = 3;

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        call.submitSettingsRequest(
                new RotateSigningSecret(name, Tokens.generateSecret()),
                excerpt -> new View.SigningSecret(excerpt.getParticipant(name)));
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        Settings.Participant participant = settings.participants().get(name);
        if (participant == null) {
            return Problems.createParticipantNotFound(name);
        }
        return participant.previousSigningSecrets().size() < MAX_PREVIOUS_SECRET_COUNT
                ? null
                : new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "participant=%s has %d previous signing secrets; retire them first"
                                .formatted(name, MAX_PREVIOUS_SECRET_COUNT));
    }

    @Override
    public Settings applyTo(Settings settings) {
        Settings.Participant participant = settings.getParticipant(name);
        return participant.signingSecret().equals(signingSecret)
                ? settings
                : settings.withParticipant(
                        participant.withSigningSecrets(signingSecret, participant.listSigningSecrets()));
    }

    @Override
    public Request withoutGeneratedFields() {
        return new RotateSigningSecret(name, "");
    }

    /** Omits the signing secret. */
    @Override
    public String toString() {
        return "RotateSigningSecret[name=%s]".formatted(name);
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
        writer.writeString(signingSecret);
    }
}
