package io.sagaledger.model.operation.group;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.GroupLeg;
import io.sagaledger.model.GroupMembership;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Debits the payer of a leg of an ended group, if the leg has kept its credit and lost its debit. Otherwise it has no effect.
 *
 * @param id the id under which the group lists the leg, and which has no record
 */
public record RetryLeg(
        TransferId id,
        GroupLeg leg,
        GroupMembership group,
        String key,
        @Nullable String reference,
        Metadata metadata) implements Request.ForKey {
    public static final OperationSpec<RetryLeg> SPEC = new OperationSpec<>(
            58,
            FeatureLevel.LEVEL_4,
            RetryLeg.class,
            Authorization.ACCOUNT_OWNER,
            WorkClass.NEW_WRITE,
            ShardKey.ACCOUNT,
            Idempotency.NATURAL,
            RetryLeg::readFields,
            List.of());

    @Override
    public long account() {
        return leg.payer();
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        leg.writeTo(writer);
        group.writeTo(writer);
        KeyCodec.writeKey(key, writer);
        writer.writeNullableString(reference);
        metadata.writeTo(writer);
    }

    private static RetryLeg readFields(ByteReader reader) {
        return new RetryLeg(
                TransferId.readFrom(reader),
                GroupLeg.readFrom(reader),
                GroupMembership.readFrom(reader),
                KeyCodec.readKey(reader),
                reader.readNullableString(),
                Metadata.readFrom(reader));
    }
}
