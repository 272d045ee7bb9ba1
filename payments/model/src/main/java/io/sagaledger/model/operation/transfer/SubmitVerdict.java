package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.Request;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RowDecoder;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/** A participant answers the call that the owner of {@code epoch} made for {@code step} and {@code leg}. It decides no other step. */
public record SubmitVerdict(TransferId id, Step.Name step, int leg, boolean approved, long epoch)
        implements Request.ForTransfer {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final IdColumns ID = IdColumns.addTo(LAYOUT);
    private static final int STEP = LAYOUT.addColumn();
    private static final int LEG = LAYOUT.addColumn();
    private static final int APPROVED = LAYOUT.addColumn();
    private static final int EPOCH = LAYOUT.addColumn();

    public static final OperationSpec<SubmitVerdict> SPEC = new OperationSpec<>(
            101,
            FeatureLevel.LEVEL_3,
            SubmitVerdict.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            new RowDecoder<>(LAYOUT, (row, _) -> readFields(row)),
            List.of(new ApiRoute(
                    "submit_verdict",
                    "POST /v1/transfers/{id}/verdict",
                    Field.toMask(Field.ID),
                    Field.toMask(Field.APPROVED, Field.EPOCH),
                    ResultShape.STORED_OBJECT,
                    ApiRoute.submitParsed(SubmitVerdict::parseFields))));

    /** Creates the verdict of the payer's participant on a transfer with one leg. */
    public SubmitVerdict(TransferId id, boolean approved, long epoch) {
        this(id, Step.Name.APPROVE, 0, approved, epoch);
    }

    private static SubmitVerdict parseFields(RequestFields fields) {
        boolean approved = fields.getBoolean(Field.APPROVED);
        long epoch = fields.getInteger(Field.EPOCH, 0, RequestFields.MAX_INTEGER);
        return new SubmitVerdict(FieldParsers.parseTransferId(fields), approved, epoch);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        Row row = LAYOUT.createRow();
        ID.setId(row, id);
        row.set(STEP, step.getCode());
        row.set(LEG, leg);
        row.set(APPROVED, approved ? 1 : 0);
        row.set(EPOCH, epoch);
        LAYOUT.writeRow(row, writer);
    }

    private static SubmitVerdict readFields(Row row) {
        return new SubmitVerdict(
                ID.getId(row),
                Step.Name.CODES.get(row.getInt(STEP)),
                row.getInt(LEG),
                row.get(APPROVED) != 0,
                row.get(EPOCH));
    }
}
