package io.sagaledger.engine.level1;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.engine.saga.SagaRow;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.state.SnapshotFormat;
import io.sagaledger.engine.state.Stamp;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.Row;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Reads the snapshots of format version 1. */
public final class Level1SnapshotFormat implements SnapshotFormat {
    private static final int SEQUENCE = 0;
    private static final int KEY_HASH = 1;
    private static final int PAYER = 2;
    private static final int PAYEE = 3;

    /** 0 in a free row. */
    private static final int AMOUNT = 4;

    private static final int FEE = 5;
    private static final int DEADLINE = 6;
    private static final int PAYER_PARTICIPANT = 7;
    private static final int CURRENCY_INDEX = 8;
    private static final int DETAILS_HANDLE = 9;
    private static final int NEXT_WITH_KEY_HASH = 10;
    private static final int PREVIOUS_ACTIVE = 11;
    private static final int NEXT_ACTIVE = 12;

    /** From the low bits: state, kind, whether approval was requested, basis points of the fee. */
    private static final int FLAGS = 13;

    private static final int FIXED_FEE = 14;
    private static final int CAPTURED_AMOUNT = 15;
    private static final int HOLD_STAMP = 16;
    private static final int APPROVE_STAMP = 18;
    private static final int ACCEPT_STAMP = 20;
    private static final int COLUMN_COUNT = 22;
    private static final int CODE_MASK = 0xF;
    private static final int KIND_SHIFT = 4;
    private static final int APPROVAL_REQUESTED = 1 << 8;
    private static final int BASIS_POINTS_SHIFT = 9;

    @Override
    public void readHeaderTail(ByteReader reader, MachineState state) {}

    @Override
    public Settings readSettings(ByteReader reader) {
        return Settings.EMPTY
                .withVersion(reader.readVarLong())
                .withParticipants(reader.readMap(source -> new Settings.Participant(
                        source.readVarInt(), source.readString(), source.readNullableString(), source.readString())))
                .withTokens(reader.readMap(source -> new Principal(source.readVarInt(), source.readVarInt())))
                .withFees(reader.readMap(source -> new Settings.FeeSchedule(source.readVarLong(), source.readVarInt())))
                .withProperties(reader.readMap(ByteReader::readString));
    }

    @Override
    public Ledger.ProfileFormat getProfileFormat() {
        return Ledger.ProfileFormat.LIMITS;
    }

    @Override
    public void restoreSagaRows(ChunkReader chunks, SlotTable rows) {
        rows.restore(chunks, COLUMN_COUNT, Level1SnapshotFormat::convertRow);
    }

    private static void convertRow(Row row, long[] values) {
        row.set(SagaRow.SEQUENCE, values[SEQUENCE]);
        if (values[AMOUNT] != 0) {
            SagaRow.writeSaga(readSaga(values), row);
            row.set(SagaRow.CURRENCY_INDEX, values[CURRENCY_INDEX]);
            row.set(SagaRow.DETAILS_HANDLE, values[DETAILS_HANDLE]);
            row.set(SagaRow.NEXT_WITH_KEY_HASH, values[NEXT_WITH_KEY_HASH]);
            row.set(SagaRow.PREVIOUS_ACTIVE, values[PREVIOUS_ACTIVE]);
            row.set(SagaRow.NEXT_ACTIVE, values[NEXT_ACTIVE]);
        }
    }

    /** Returns a saga without the shard, currency and details, which are not written to a row. */
    private static Saga readSaga(long[] values) {
        int flags = (int) values[FLAGS];
        SagaDefinition definition =
                Level1Definitions.getDefinition(TransferKind.CODES.get((flags >>> KIND_SHIFT) & CODE_MASK));
        var saga = new Saga(
                new TransferId(0, values[SEQUENCE], values[KEY_HASH]), definition, "", values[AMOUNT], new byte[0]);
        saga.state = TransferState.CODES.get(flags & CODE_MASK);
        saga.stepIndex = definition.getStepIndex(
                switch (saga.state) {
                    case APPROVING -> Step.Name.APPROVE;
                    case HELD -> Step.Name.ACCEPT;
                    default -> Step.Name.CREDIT;
                });
        saga.pendingReplyCount = saga.state == TransferState.CREDITING ? 1 : 0;
        saga.payer = values[PAYER];
        saga.payee = values[PAYEE];
        saga.fee = values[FEE];
        saga.deadlineMillis = values[DEADLINE];
        saga.payerParticipantId = (int) values[PAYER_PARTICIPANT];
        saga.approvalRequested = (flags & APPROVAL_REQUESTED) != 0;
        saga.feeSchedule = new Settings.FeeSchedule(values[FIXED_FEE], flags >>> BASIS_POINTS_SHIFT);
        saga.capturedAmount = values[CAPTURED_AMOUNT];
        saga.setStep(Step.Name.HOLD, Stamp.fromPackedOwner(values[HOLD_STAMP] - 1, values[HOLD_STAMP + 1]));
        saga.setStep(Step.Name.APPROVE, readStamp(values, APPROVE_STAMP));
        saga.setStep(Step.Name.ACCEPT, readStamp(values, ACCEPT_STAMP));
        return saga;
    }

    private static @Nullable Stamp readStamp(long[] values, int column) {
        return values[column] == 0 ? null : Stamp.fromPackedOwner(values[column] - 1, values[column + 1]);
    }
}
