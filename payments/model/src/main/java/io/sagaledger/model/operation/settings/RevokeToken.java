package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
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
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Revokes a token. An id that is already revoked is accepted, so that a retry also waits until every shard enforces it. */
public record RevokeToken(String participant, int tokenId) implements Request.SettingsWrite {
    public static final OperationSpec<RevokeToken> SPEC = new OperationSpec<>(
            12,
            FeatureLevel.LEVEL_1,
            RevokeToken.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            RevokeToken::readFields,
            List.of(new ApiRoute(
                    null,
                    "DELETE /v1/participants/{name}/tokens/{id}",
                    FieldSet.of(Field.NAME, Field.ID),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    RevokeToken::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        var request = new RevokeToken(FieldParsers.parseParticipantName(fields, Field.NAME), (int)
                fields.getInteger(Field.ID, 1, Integer.MAX_VALUE));
        call.submitSettingsRequest(
                request,
                excerpt -> new View.Revocation(
                        request.tokenId,
                        excerpt.tokens().values().stream()
                                .map(Principal::tokenId)
                                .sorted()
                                .toList()));
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        Settings.Participant holder = settings.participants().get(participant);
        if (holder == null) {
            return Problems.createParticipantNotFound(participant);
        }
        return Objects.equals(issuedTokens.get(tokenId), holder.id())
                ? null
                : new Response.Problem(
                        ErrorCode.TOKEN_NOT_FOUND,
                        "participant=%s has no token with id=%d".formatted(participant, tokenId));
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withTokens(settings.tokens()
                .minusAll(selectTokens(settings, token -> token.tokenId() == tokenId)
                        .keySet()));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        int participantId = settings.getParticipant(participant).id();
        return settings.createEmptyExcerpt()
                .withTokens(selectTokens(settings, token -> token.participantId() == participantId));
    }

    private static Map<String, Principal> selectTokens(Settings settings, Predicate<Principal> filter) {
        return settings.tokens().entrySet().stream()
                .filter(token -> filter.test(token.getValue()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(participant);
        writer.writeVarLong(tokenId);
    }

    private static RevokeToken readFields(ByteReader reader) {
        return new RevokeToken(reader.readString(), reader.readVarInt());
    }
}
