package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates an account; {@code participant} is null for the caller's own. */
public record CreateAccount(
        long account, String currency, @Nullable String participant, long openingBalance, Limits limits)
        implements Request.ForAccount {
    public static final OperationSpec<CreateAccount> SPEC = new OperationSpec<>(
            5,
            FeatureLevel.LEVEL_1,
            CreateAccount.class,
            Authorization.ANY_CALLER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            CreateAccount::readFields,
            List.of(new ApiRoute(
                    "create_account",
                    "POST /v1/accounts",
                    FieldSet.EMPTY,
                    FieldSet.of(
                            Field.ID,
                            Field.CURRENCY,
                            Field.PARTICIPANT,
                            Field.OPENING_BALANCE,
                            Field.LIMITS,
                            Field.PER_TRANSFER,
                            Field.DAILY),
                    ResultShape.ACCOUNT,
                    ApiRoute.submitParsed(CreateAccount::parseFields))));

    private static CreateAccount parseFields(RequestFields fields) {
        return new CreateAccount(
                fields.getPositiveInteger(Field.ID),
                FieldParsers.parseCurrency(fields),
                FieldParsers.parseOptionalParticipant(fields),
                fields.getIntegerOrDefault(Field.OPENING_BALANCE, 0, RequestFields.MAX_INTEGER, 0),
                Objects.requireNonNullElse(FieldParsers.parseOptionalLimits(fields), Limits.NONE));
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeString(currency);
        writer.writeNullableString(participant);
        writer.writeVarLong(openingBalance);
        limits.writeTo(writer);
    }

    private static CreateAccount readFields(ByteReader reader) {
        return new CreateAccount(
                reader.readVarLong(),
                reader.readString(),
                reader.readNullableString(),
                reader.readVarLong(),
                Limits.readFrom(reader));
    }
}
