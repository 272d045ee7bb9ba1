package io.sagaledger.model.operation.alias;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasNormalizer;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.account.GetAccountProfile;
import java.util.Objects;
import java.util.function.IntFunction;

/** An alias of a request, with its normalized {@code value}. Only a gateway holds one. */
public record ParsedAlias(AliasHash hash, String value) {
    static final FieldSet FIELDS = FieldSet.of(Field.TYPE, Field.VALUE);

    static ParsedAlias parseFields(RequestFields fields) {
        return parseFields(fields, Field.TYPE, Field.VALUE);
    }

    public static ParsedAlias parseFields(RequestFields fields, Field typeField, Field valueField) {
        AliasType type = switch (fields.getString(typeField)) {
            case "iban" -> AliasType.IBAN;
            case "phone" -> AliasType.PHONE;
            case "email" -> AliasType.EMAIL;
            default -> throw fields.createInvalidField(typeField, "must be iban, phone or email");
        };
        String spelling = fields.getText(valueField, 1, AliasNormalizer.MAX_LENGTH);
        String value;
        try {
            value = AliasNormalizer.normalizeValue(type, spelling);
        } catch (IllegalArgumentException exception) {
            throw fields.createInvalidField(valueField, Objects.requireNonNull(exception.getMessage()));
        }
        return new ParsedAlias(fields.getAliasHasher().hashAlias(type, value), value);
    }

    /** Submits {@code request}, and ends {@code call} with its refusal or with the alias and its value. */
    void submitRequest(Request.ForAlias request, RouteCall call) {
        call.submitRequest(
                call.getPrincipal(),
                request,
                response -> call.sendView(
                        response instanceof Response.Alias alias ? new View.AliasWithValue(alias, value) : response));
    }

    /** Reads the owner of {@code account}, which is on another shard, and then submits the write that {@code factory} creates for it. */
    void submitForAccount(long account, RouteCall call, IntFunction<Request.ForAlias> factory) {
        readOwner(account, false, call, factory);
    }

    /** An account's participant never changes, so only a refusal needs a confirmed read. */
    private void readOwner(long account, boolean confirmed, RouteCall call, IntFunction<Request.ForAlias> factory) {
        call.submitRequest(call.getPrincipal(), new GetAccountProfile(account, confirmed), response -> {
            if (response instanceof Response.AccountProfile profile) {
                submitRequest(factory.apply(profile.participantId()), call);
            } else if (confirmed) {
                call.sendView(response);
            } else {
                readOwner(account, true, call, factory);
            }
        });
    }

    @Override
    public String toString() {
        return hash.toApiString();
    }
}
