package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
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

/** Revokes an operator's token, unless it is the last with the role admin. A repetition waits until every shard enforces it. */
public record RevokeOperatorToken(String name, int tokenId) implements Request.SettingsWrite {
    public static final OperationSpec<RevokeOperatorToken> SPEC = new OperationSpec<>(
            111,
            FeatureLevel.LEVEL_3,
            RevokeOperatorToken.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            RevokeOperatorToken::readFields,
            List.of(new ApiRoute(
                    "revoke_operator_token",
                    "DELETE /v1/operators/{name}/tokens/{id}",
                    FieldSet.of(Field.NAME, Field.ID),
                    FieldSet.EMPTY,
                    ResultShape.STORED_OBJECT,
                    RevokeOperatorToken::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        int tokenId = (int) fields.getInteger(Field.ID, 1, Integer.MAX_VALUE);
        call.submitSettingsRequest(
                new RevokeOperatorToken(name, tokenId),
                excerpt -> new View.Revocation(
                        tokenId,
                        excerpt.operatorTokens()
                                .listValidIds(token -> token.name().equals(name))));
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        OperatorTokens tokens = settings.operatorTokens();
        OperatorTokens.Token token = tokens.byId().get(tokenId);
        if (token == null || !token.name().equals(name)) {
            return new Response.Problem(
                    ErrorCode.TOKEN_NOT_FOUND, "operator=%s has no token with id=%d".formatted(name, tokenId));
        }
        return tokens.listValidIds(valid -> valid.role() == OperatorRole.ADMIN).equals(List.of(tokenId))
                ? new Response.Problem(
                        ErrorCode.INVALID_STATE,
                        "token id=%d is the last with role=admin; create another first".formatted(tokenId))
                : null;
    }

    @Override
    public Settings applyTo(Settings settings) {
        OperatorTokens tokens = settings.operatorTokens();
        OperatorTokens.Token token = tokens.byId().get(tokenId);
        // A restore discards the tokens, while their revocation can still be in a channel.
        return token == null
                ? settings
                : settings.withOperatorTokens(
                        tokens.withToken(tokenId, new OperatorTokens.Token(name, token.role(), "", true)));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withOperatorTokens(settings.operatorTokens());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        writer.writeVarLong(tokenId);
    }

    private static RevokeOperatorToken readFields(ByteReader reader) {
        return new RevokeOperatorToken(reader.readString(), reader.readVarInt());
    }
}
