package io.sagaledger.model.operation.loss;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Counterparty;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deposits {@code missingAmount} into {@code account}, or withdraws it if it is negative. A repetition at any later time gets the first outcome.
 *
 * @param counterparty null before level 6, and for an amount without a transfer
 */
public record BookLoss(
        long account,
        String key,
        long missingAmount,
        @Nullable Counterparty counterparty) implements Request.ForAccount {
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

    public BookLoss(long account, String key, long missingAmount) {
        this(account, key, missingAmount, null);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(account);
        writer.writeString(key);
        writer.writeSignedVarLong(missingAmount);
        Counterparty.writeIfPresent(counterparty, writer);
    }

    private static BookLoss readFields(ByteReader reader) {
        return new BookLoss(
                reader.readVarLong(),
                reader.readString(),
                reader.readSignedVarLong(),
                Counterparty.readIfPresent(reader));
    }
}
