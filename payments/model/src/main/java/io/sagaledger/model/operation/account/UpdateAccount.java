package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.AccountStatus;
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
import org.jspecify.annotations.Nullable;

/** Changes the status or replaces both limits of an account; null leaves them. It is refused unless the account has {@code expectedVersion}. */
public record UpdateAccount(
        long account,
        @Nullable AccountStatus status,
        @Nullable Limits limits,
        long expectedVersion) implements Request.ForAccount, Request.Fenceable {
    public static final long ANY_VERSION = -1;

    public static final OperationSpec<UpdateAccount> SPEC = new OperationSpec<>(
            6,
            FeatureLevel.LEVEL_1,
            UpdateAccount.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.NONE,
            UpdateAccount::readFields,
            List.of(new ApiRoute(
                    "update_account",
                    "PATCH /v1/accounts/{id}",
                    FieldSet.of(Field.ID, Field.KEY, Field.IF_MATCH),
                    FieldSet.of(Field.STATUS, Field.LIMITS, Field.PER_TRANSFER, Field.DAILY),
                    ResultShape.ACCOUNT,
                    ApiRoute.submitParsed(UpdateAccount::parseFields))));

    public UpdateAccount(long account, @Nullable AccountStatus status, @Nullable Limits limits) {
        this(account, status, limits, ANY_VERSION);
    }

    public static UpdateAccount parseFields(RequestFields fields) {
        AccountStatus status = fields.hasValue(Field.STATUS) ? parseStatus(fields) : null;
        return new UpdateAccount(
                fields.getPositiveInteger(Field.ID),
                status,
                FieldParsers.parseOptionalLimits(fields),
                fields.getIntegerOrDefault(Field.IF_MATCH, 0, RequestFields.MAX_INTEGER, ANY_VERSION));
    }

    private static AccountStatus parseStatus(RequestFields fields) {
        return switch (fields.getString(Field.STATUS)) {
            case "open" -> AccountStatus.OPEN;
            case "frozen" -> AccountStatus.FROZEN;
            case "closed" -> AccountStatus.CLOSED;
            default -> throw fields.createInvalidField(Field.STATUS, "must be open, frozen or closed");
        };
    }

    /** A freeze or closure must pass when new writes are refused. */
    @Override
    public WorkClass getWorkClass() {
        return status != null && status != AccountStatus.OPEN && limits == null ? WorkClass.DECISION : SPEC.workClass();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeNullableCode(status);
        writer.writeNullable(limits, Limits::writeTo);
        // Levels 1 and 2 end here.
        if (expectedVersion != ANY_VERSION) {
            writer.writeVarLong(expectedVersion);
        }
    }

    private static UpdateAccount readFields(ByteReader reader) {
        return new UpdateAccount(
                reader.readVarLong(),
                reader.readNullableCode(AccountStatus.CODES),
                reader.readNullable(Limits::readFrom),
                reader.hasRemaining() ? reader.readVarLong() : ANY_VERSION);
    }
}
