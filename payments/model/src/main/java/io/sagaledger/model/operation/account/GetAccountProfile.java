package io.sagaledger.model.operation.account;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Reads the currency and the participant of an account. Unlike {@link GetAccount}, it does not wait for the credits that the account has sent. */
public record GetAccountProfile(long account, boolean confirmed) implements Request.ForAccount {
    public static final OperationSpec<GetAccountProfile> SPEC = new OperationSpec<>(
            53,
            FeatureLevel.LEVEL_3,
            GetAccountProfile.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.READ,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            GetAccountProfile::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeBoolean(confirmed);
    }

    private static GetAccountProfile readFields(ByteReader reader) {
        return new GetAccountProfile(reader.readVarLong(), reader.readBoolean());
    }
}
