package io.sagaledger.engine.history;

import io.sagaledger.codec.RowField;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.model.Step;
import io.sagaledger.model.StepStamps;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.KeyHashPredictor;

/**
 * The row of a transfer in the history: its stamp numbers, its stamps, and a column for each stored field of {@link TransferRow}. A row
 * that is older than a field ends before it.
 */
public final class StoredTransferRow {
    private static final RowField[] FIELDS = TransferRow.listStoredFields().toArray(RowField[]::new);
    private static final int STAMP_NUMBERS = 0;
    private static final int PAYER_INDEX = TransferRow.listStoredFields().indexOf(TransferRow.PAYER);
    private static final int PAYEE_INDEX = TransferRow.listStoredFields().indexOf(TransferRow.PAYEE);
    private static final int PAYER_PARTICIPANT_INDEX =
            TransferRow.listStoredFields().indexOf(TransferRow.PAYER_PARTICIPANT_ID);
    private static final int PAYEE_PARTICIPANT_INDEX =
            TransferRow.listStoredFields().indexOf(TransferRow.PAYEE_PARTICIPANT_ID);
    private static final int KEY_HIGH_INDEX = TransferRow.listStoredFields().indexOf(TransferRow.KEY_HIGH_BITS);
    private static final int KEY_LOW_INDEX = TransferRow.listStoredFields().indexOf(TransferRow.KEY_LOW_BITS);

    static final int MAX_WIDTH = getStampsEnd(Step.Name.values().length) + FIELDS.length;

    /** Set in the row type of a transfer. The lower bits are a mask of its steps, so that similar transfers are compressed together. */
    private static final int TRANSFER_FLAG = 1 << 16;

    private StoredTransferRow() {}

    /** Returns the predictor that is right for every key that is a UUID in the row. */
    public static KeyHashPredictor createKeyHashPredictor(KeyHasher hasher) {
        return row -> {
            if (row[STAMP_NUMBERS] == ClaimRecord.MARKER) {
                return 0;
            }
            int start = getStampsEnd(getStampCount(row[STAMP_NUMBERS]));
            long highBits = row[start + KEY_HIGH_INDEX];
            long lowBits = row[start + KEY_LOW_INDEX];
            long account = row[start + PAYER_INDEX] == 0 ? row[start + PAYEE_INDEX] : row[start + PAYER_INDEX];
            return (highBits | lowBits) == 0 ? 0 : hasher.hashUuid(account, highBits, lowBits);
        };
    }

    static boolean isTransfer(int rowType) {
        return (rowType & TRANSFER_FLAG) != 0;
    }

    /** Returns the {@link RecentEventIndex#packParties} of the transfer in {@code record}, of which it reads three columns. */
    static long readParties(HistoryReader.ScannedRecord record) {
        int start = getStampsEnd(getStampCount(record.readColumn(STAMP_NUMBERS)));
        return RecentEventIndex.packParties((int) record.readColumn(start + PAYER_PARTICIPANT_INDEX), (int)
                record.readColumn(start + PAYEE_PARTICIPANT_INDEX));
    }

    /** Returns whether {@code account} is the payer or the payee of the transfer in {@code record}, of which it reads three columns. */
    static boolean hasAccount(HistoryReader.ScannedRecord record, long account) {
        int start = getStampsEnd(getStampCount(record.readColumn(STAMP_NUMBERS)));
        return record.readColumn(start + PAYER_INDEX) == account || record.readColumn(start + PAYEE_INDEX) == account;
    }

    /**
     * Fills {@code row} from the {@link TransferRow} in {@code values}, and returns its type. The stamps are put in the order of the steps'
     * codes, because a replica that restored the saga from an earlier level may have them in another.
     */
    static int fillRow(long[] values, long[] row) {
        int rowType = TRANSFER_FLAG;
        int stampCount = 0;
        long storedNumbers = 0;
        for (long numbers = TransferRow.STAMP_NUMBERS.get(values); numbers != 0; ) {
            int shift = Long.numberOfTrailingZeros(numbers) & -StepStamps.NUMBER_BITS;
            long number = (numbers >>> shift) & StepStamps.NUMBER_MASK;
            numbers ^= number << shift;
            int source = TransferRow.getColumnCount((int) number - 1);
            int end = getStampsEnd(stampCount);
            if (stampCount == 0 || row[end - 2] != values[source] || row[end - 1] != values[source + 1]) {
                row[end] = values[source];
                row[end + 1] = values[source + 1];
                stampCount++;
            }
            storedNumbers |= (long) stampCount << shift;
            rowType |= 1 << (shift / StepStamps.NUMBER_BITS);
        }
        row[STAMP_NUMBERS] = storedNumbers;
        int start = getStampsEnd(stampCount);
        for (int index = 0; index < FIELDS.length; index++) {
            row[start + index] = FIELDS[index].get(values);
        }
        return rowType;
    }

    /** Returns the width of what {@link #fillRow} put in {@code row}. Levels 3 and 4 omit the last field, the window. */
    static int getWidth(long[] row, LevelRules rules) {
        return getStampsEnd(getStampCount(row[STAMP_NUMBERS])) + FIELDS.length - (rules.hasWindows() ? 0 : 1);
    }

    /** Sets the stored fields and the stamps of the {@link TransferRow} in {@code values}. */
    static void readRow(long[] row, long[] values) {
        int stampCount = getStampCount(row[STAMP_NUMBERS]);
        int start = getStampsEnd(stampCount);
        TransferRow.STAMP_NUMBERS.set(values, row[STAMP_NUMBERS]);
        TransferRow.STAMP_COUNT.set(values, stampCount);
        System.arraycopy(row, getStampsEnd(0), values, TransferRow.getColumnCount(0), start - getStampsEnd(0));
        for (int column = start; column < row.length; column++) {
            FIELDS[column - start].set(values, row[column]);
        }
    }

    /** The step with the highest code has the last stamp. */
    private static int getStampCount(long numbers) {
        return (int) (numbers >>> ((Long.SIZE - 1 - Long.numberOfLeadingZeros(numbers)) & -StepStamps.NUMBER_BITS));
    }

    private static int getStampsEnd(int stampCount) {
        return STAMP_NUMBERS + 1 + StepStamps.COLUMNS_PER_STAMP * stampCount;
    }
}
