package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Request;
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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Gives the operator {@code name} a token, whose id derives from the settings version that adds it. */
public record CreateOperatorToken(String name, OperatorRole role, String tokenHash) implements Request.SettingsWrite {
    public static final OperationSpec<CreateOperatorToken> SPEC = new OperationSpec<>(
            110,
            FeatureLevel.LEVEL_3,
            CreateOperatorToken.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            CreateOperatorToken::readFields,
            List.of(new ApiRoute(
                    "create_operator_token",
                    "POST /v1/operators/{name}/tokens",
                    FieldSet.of(Field.NAME),
                    FieldSet.of(Field.ROLE),
                    ResultShape.STORED_OBJECT,
                    CreateOperatorToken::executeRoute)));

    private static void executeRoute(RequestFields fields, RouteCall call) {
        String secret = Tokens.generateSecret();
        var request = new CreateOperatorToken(
                FieldParsers.parseParticipantName(fields, Field.NAME), parseRole(fields), Tokens.hashToken(secret));
        call.submitSettingsRequest(request, excerpt -> {
            Principal holder = Objects.requireNonNull(excerpt.operatorTokens().findPrincipal(request.tokenHash));
            return new View.Token(holder.tokenId(), secret);
        });
    }

    private static OperatorRole parseRole(RequestFields fields) {
        String text = fields.getString(Field.ROLE);
        return Arrays.stream(OperatorRole.values())
                .filter(role -> role.getApiName().equals(text))
                .findFirst()
                .orElseThrow(() -> fields.createInvalidField(Field.ROLE, "must be admin, viewer or metrics"));
    }

    @Override
    public Settings applyTo(Settings settings) {
        OperatorTokens tokens = settings.operatorTokens();
        if (tokens.findPrincipal(tokenHash) != null) {
            return settings;
        }
        int id = Settings.toId(settings.version());
        while (tokens.byId().containsKey(id)) {
            id = id % Integer.MAX_VALUE + 1;
        }
        return settings.withOperatorTokens(
                tokens.withToken(id, new OperatorTokens.Token(name, role, tokenHash, false)));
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
        writer.writeCode(role);
        writer.writeString(tokenHash);
    }

    private static CreateOperatorToken readFields(ByteReader reader) {
        return new CreateOperatorToken(reader.readString(), reader.readCode(OperatorRole.CODES), reader.readString());
    }
}
