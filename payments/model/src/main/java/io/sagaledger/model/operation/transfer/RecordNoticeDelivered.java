package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** Records that the endpoint for {@code role} received the notice with the number {@code sequence}, usually that of its saga, from the owner of {@code epoch}. */
public record RecordNoticeDelivered(int shard, long sequence, ApprovalRole role, long epoch)
        implements Request.ForShard {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final int SHARD = LAYOUT.addColumn();
    private static final int SEQUENCE = LAYOUT.addColumn();
    private static final int ROLE = LAYOUT.addColumn();
    private static final int EPOCH = LAYOUT.addColumn();

    public static final OperationSpec<RecordNoticeDelivered> SPEC = new OperationSpec<>(
            51,
            FeatureLevel.LEVEL_3,
            RecordNoticeDelivered.class,
            Authorization.OPERATOR,
            WorkClass.DECISION,
            ShardKey.EXPLICIT,
            Idempotency.NATURAL,
            new RowDecoder<>(LAYOUT, (row, _) -> readFields(row)),
            List.of());

    /** Creates the record of a notice to the payer's participant. */
    public RecordNoticeDelivered(TransferId id, long epoch) {
        this(id.shard(), id.sequence(), ApprovalRole.PAYER, epoch);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        Row row = LAYOUT.createRow();
        row.set(SHARD, shard);
        row.set(SEQUENCE, sequence);
        row.set(ROLE, role.getCode());
        row.set(EPOCH, epoch);
        LAYOUT.writeRow(row, writer);
    }

    private static RecordNoticeDelivered readFields(Row row) {
        return new RecordNoticeDelivered(
                row.getInt(SHARD), row.get(SEQUENCE), ApprovalRole.CODES.get(row.getInt(ROLE)), row.get(EPOCH));
    }
}
