package io.sagaledger.model.operation.transaction;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches some accounts of one shard for a missing debit with {@code transactionId}, whose claim a forced recovery may have lost too. The response is a
 * {@code Claim} for its account, or else an empty {@code KeyMatchPage} with the next cursor, or 0. No client sees it.
 *
 * @param cursor {@link #FIRST_CURSOR}, or 1 plus a position as in {@code SearchKey}
 * @param participant the participant's name, or null if {@code participantId} selects it
 */
public record FindMissingDebit(long cursor, @Nullable String participant, int participantId, PackedKey transactionId)
        implements Request.ForTransaction {
    /** Only asks the shard of the id's claims for the first recovered shard, so a cluster without one reads no other. */
    public static final int FIRST_CURSOR = 0;

    public static final OperationSpec<FindMissingDebit> SPEC = new OperationSpec<>(
            242,
            FeatureLevel.LEVEL_6,
            FindMissingDebit.class,
            Authorization.ANY_CALLER,
            WorkClass.READ,
            ShardKey.TRANSACTION,
            Idempotency.NATURAL,
            FindMissingDebit::readFields,
            List.of());

    /** A replica refuses this read from the start of its generation until it has listed the losses. */
    @Override
    public boolean confirmed() {
        return false;
    }

    @Override
    public int getShard(Sharding sharding) {
        return cursor == FIRST_CURSOR
                ? TransactionIds.getClaimShard(transactionId, sharding)
                : Math.floorMod(cursor - 1, sharding.shardCount());
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeVarLong(cursor);
        writer.writeNullableString(participant);
        writer.writeVarLong(participantId);
        transactionId.writeTo(writer);
    }

    private static FindMissingDebit readFields(ByteReader reader) {
        return new FindMissingDebit(
                reader.readVarLong(), reader.readNullableString(), reader.readVarInt(), PackedKey.readFrom(reader));
    }
}
