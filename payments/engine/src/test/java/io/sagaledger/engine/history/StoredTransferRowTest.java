package io.sagaledger.engine.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.SagaDetails;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredTransferRowTest {
    private static final KeyHasher HASHER = KeyHasher.createSeeded(5);
    private static final PackedKey KEY = PackedKey.of("0f8fad5b-d9cb-469f-a165-70867728950e");
    private static final List<Step.Name> STEPS =
            List.of(Step.Name.HOLD, Step.Name.CHECK, Step.Name.CREDIT, Step.Name.SETTLE);

    @Test
    void predictsTheKeyHashOfPaymentsAndDeposits() {
        for (long payer : List.of(7L, 0L)) {
            TransferRecord transfer = createTransfer(payer, STEPS);
            assertThat(StoredTransferRow.createKeyHashPredictor(HASHER)
                            .predictKeyHash(toRecord(transfer).row()))
                    .isEqualTo(transfer.getKeyHash());
        }
    }

    /** Stored histories depend on this value. */
    @Test
    void pinsThePrediction() {
        assertThat(StoredTransferRow.createKeyHashPredictor(HASHER)
                        .predictKeyHash(toRecord(createTransfer(7, STEPS)).row()))
                .isEqualTo(-6846005442702915961L);
    }

    @Test
    void storesNeitherTheOrderOfStampsNorWorkingFields() {
        TransferRecord reordered =
                createTransfer(7, List.of(Step.Name.CHECK, Step.Name.SETTLE, Step.Name.CREDIT, Step.Name.HOLD));
        TransferRow.ACTIVE_POSITION.set(reordered.values, 9);
        assertThat(toRecord(reordered).row())
                .isEqualTo(toRecord(createTransfer(7, STEPS)).row());
        assertThat(TransferRecords.readTransfer(1, toRecord(reordered)).toResponse())
                .isEqualTo(reordered.toResponse());
    }

    @Test
    void readsZeroForFieldsThatAnOlderRowLacks() {
        long[] row = toRecord(createTransfer(7, STEPS)).row();
        var transfer = new TransferRecord();
        StoredTransferRow.readRow(Arrays.copyOf(row, row.length - 1), transfer.values);
        assertThat(TransferRow.listStoredFields().getLast().get(transfer.values))
                .isZero();
        assertThat(transfer.getAmount()).isEqualTo(250);
        assertThat(transfer.findStep(Step.Name.SETTLE)).isEqualTo(createStamp(Step.Name.SETTLE));
    }

    private static TransferRecord createTransfer(long payer, List<Step.Name> steps) {
        var id = new TransferId(1, 2, HASHER.hashKey(payer == 0 ? 8 : payer, KEY));
        var transfer = new TransferRecord(id, TransferKind.TRANSFER, "EUR", 250);
        transfer.setPayer(payer);
        transfer.setPayee(8);
        transfer.setDetails(new SagaDetails(KEY, null, null));
        transfer.setState(TransferState.COMPLETED);
        steps.forEach(step -> transfer.setStep(step, createStamp(step)));
        return transfer;
    }

    private static Stamp createStamp(Step.Name step) {
        return new Stamp(1, 2, 1_000 + (step == Step.Name.CHECK ? 0 : step.getCode()));
    }

    private static HistoryRecord toRecord(TransferRecord transfer) {
        long[] row = new long[StoredTransferRow.MAX_WIDTH];
        int rowType = StoredTransferRow.fillRow(transfer.values, row);
        return new HistoryRecord(
                true,
                transfer.getKeyHash(),
                rowType,
                Arrays.copyOf(row, StoredTransferRow.getWidth(row, LevelRules.LEVEL_5)),
                new ByteReader(new byte[0]));
    }
}
