package io.sagaledger.model.operation.transaction;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;

/**
 * Tells an unclaimed saga who holds its transaction id, and answers with it once its state is in {@code stateMask}. No client sees
 * this operation.
 */
public record ResolveClaim(TransferId id, Outcome outcome, int stateMask) implements Request.ForTransfer {
    public enum Outcome implements Coded {
        /** The request only waits. */
        UNCHANGED(0),
        /** A committed claim covers the saga. */
        GRANTED(1),
        DUPLICATE(2);

        private static final CodeTable<Outcome> CODES = CodeTable.of(Outcome.class);

        private final int code;

        Outcome(int code) {
            this.code = code;
        }

        @Override
        public int getCode() {
            return code;
        }
    }

    public static final OperationSpec<ResolveClaim> SPEC = new OperationSpec<>(
            238,
            FeatureLevel.LEVEL_5,
            ResolveClaim.class,
            Authorization.ANY_CALLER,
            WorkClass.DECISION,
            ShardKey.TRANSFER,
            Idempotency.NATURAL,
            ResolveClaim::readFields,
            List.of());

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeCode(outcome);
        writer.writeSignedVarLong(stateMask);
    }

    private static ResolveClaim readFields(ByteReader reader) {
        return new ResolveClaim(
                TransferId.readFrom(reader), reader.readCode(Outcome.CODES), (int) reader.readSignedVarLong());
    }
}
