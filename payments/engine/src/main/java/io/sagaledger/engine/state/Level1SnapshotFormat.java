package io.sagaledger.engine.state;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.engine.saga.Level2SagaFormat;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaDefinition;
import io.sagaledger.engine.saga.SagaTable;
import io.sagaledger.engine.step.Level1Definitions;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import org.jspecify.annotations.Nullable;

/** Reads the snapshots of format version 1. */
public final class Level1SnapshotFormat implements SnapshotFormat {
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
    public void restoreSagas(ChunkReader chunks, SagaTable sagas) {
        sagas.restore(chunks, new SagaFormat());
    }

    /** A row is free if its amount is 0. Its progress has, from the low bits: state, kind, approval requested, the fee's basis points. */
    private static final class SagaFormat extends Level2SagaFormat {
        private static final int COLUMN_COUNT = 22;
        private static final int CODE_MASK = 0xF;
        private static final int KIND_SHIFT = 4;
        private static final int APPROVAL_REQUESTED = 1 << 8;
        private static final int BASIS_POINTS_SHIFT = 9;

        SagaFormat() {
            super(SagaDefinitions.CODES);
        }

        @Override
        protected int readColumnCount(ChunkReader chunks) {
            return COLUMN_COUNT;
        }

        @Override
        protected @Nullable Saga readSaga(long[] values, Ledger ledger) {
            if (values[AMOUNT] == 0) {
                return null;
            }
            int progress = (int) values[PROGRESS];
            SagaDefinition definition =
                    Level1Definitions.getDefinition(TransferKind.CODES.get((progress >>> KIND_SHIFT) & CODE_MASK));
            Step.Name step = switch (TransferState.CODES.get(progress & CODE_MASK)) {
                case APPROVING -> Step.Name.APPROVE;
                case HELD -> Step.Name.ACCEPT;
                default -> Step.Name.CREDIT;
            };
            Saga saga = createSaga(
                    values, ledger, definition, definition.getStepIndex(step), progress >>> BASIS_POINTS_SHIFT);
            saga.setPendingReplyCount(step == Step.Name.CREDIT ? 1 : 0);
            saga.setPayerParticipantId((int) values[PARTICIPANTS]);
            if ((progress & APPROVAL_REQUESTED) != 0) {
                saga.markApprovalRequested(ApprovalRole.PAYER);
            }
            return saga;
        }
    }
}
