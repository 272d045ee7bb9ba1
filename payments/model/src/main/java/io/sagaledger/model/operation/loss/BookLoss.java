package io.sagaledger.model.operation.loss;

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

/** Deposits {@code missingAmount} into {@code account}, or withdraws it if it is negative. A repetition at any later time gets the first outcome. */
public record BookLoss(long account, String key, long missingAmount) implements Request.ForAccount {
    public static final OperationSpec<BookLoss> SPEC = new OperationSpec<>(
            74,
            FeatureLevel.LEVEL_3,
            BookLoss.class,
            Authorization.OPERATOR,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            BookLoss::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeString(key);
        writer.writeSignedVarLong(missingAmount);
    }

    private static BookLoss readFields(ByteReader reader) {
        return new BookLoss(reader.readVarLong(), reader.readString(), reader.readSignedVarLong());
    }
}
