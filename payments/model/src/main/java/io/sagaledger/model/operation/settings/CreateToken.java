package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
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
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives a participant a token, whose id derives from the settings version that adds it. */
public record CreateToken(String participant, String tokenHash) implements Request.SettingsWrite {
    public static final OperationSpec<CreateToken> SPEC = new OperationSpec<>(
            11,
            FeatureLevel.LEVEL_1,
            CreateToken.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            CreateToken::readFields,
            List.of(new ApiRoute(
                    "create_token",
                    "POST /v1/participants/{name}/tokens",
                    FieldSet.of(Field.NAME),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    CreateToken::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String secret = Tokens.generateSecret();
        var request = new CreateToken(FieldParsers.parseParticipantName(fields, Field.NAME), Tokens.hashToken(secret));
        call.submitSettingsRequest(
                request, excerpt -> new View.Token(request.getPrincipal(excerpt).tokenId(), secret));
    }

    /** Returns the holder of this token in {@code settings} that contain it. */
    public Principal getPrincipal(Settings settings) {
        return Objects.requireNonNull(settings.tokens().get(tokenHash));
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        return settings.participants().containsKey(participant)
                ? null
                : Problems.createParticipantNotFound(participant);
    }

    @Override
    public Settings applyTo(Settings settings) {
        var principal = new Principal(settings.getParticipant(participant).id(), Settings.toId(settings.version()));
        return settings.tokens().containsKey(tokenHash)
                ? settings
                : settings.withTokens(settings.tokens().plus(tokenHash, principal));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withTokens(Map.of(tokenHash, getPrincipal(settings)));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(participant);
        writer.writeString(tokenHash);
    }

    private static CreateToken readFields(ByteReader reader) {
        return new CreateToken(reader.readString(), reader.readString());
    }
}
