package io.sagaledger.engine.history;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Converts terminal transfers to indexed history records and back, and looks them up. Safe on any thread. */
public final class TransferRecords {
    /** Set in the row type of a transfer. The lower bits are a mask of its steps, so that similar transfers are compressed together. */
    private static final int TRANSFER_ROW_FLAG = 1 << 16;

    /** Bounds the work of one page within a long run of other indexed records. */
    private static final int MAX_SCANS_PER_PAGE = 256;

    private TransferRecords() {}

    /**
     * Copies the stored fields and the stamps of {@code transfer} to {@code row}, and returns the row's type. The stamps are put in the
     * order of the steps' codes, because a replica that restored the saga from an earlier level may have them in another.
     */
    static int copyToStoredRow(TransferRecord transfer, long[] row) {
        long[] values = transfer.values;
        TransferRow.copyStoredFields(values, row);
        int rowType = TRANSFER_ROW_FLAG;
        int stampCount = 0;
        long storedNumbers = 0;
        for (long numbers = TransferRow.STAMP_NUMBERS.get(values); numbers != 0; ) {
            int shift = Long.numberOfTrailingZeros(numbers) & -TransferRecord.STAMP_NUMBER_BITS;
            long number = (numbers >>> shift) & TransferRecord.STAMP_NUMBER_MASK;
            numbers ^= number << shift;
            int source = TransferRow.getColumnCount((int) number - 1);
            int end = TransferRow.getColumnCount(stampCount);
            if (stampCount == 0 || row[end - 2] != values[source] || row[end - 1] != values[source + 1]) {
                row[end] = values[source];
                row[end + 1] = values[source + 1];
                stampCount++;
            }
            storedNumbers |= (long) stampCount << shift;
            rowType |= 1 << (shift / TransferRecord.STAMP_NUMBER_BITS);
        }
        TransferRow.STAMP_COUNT.set(row, stampCount);
        TransferRow.STAMP_NUMBERS.set(row, storedNumbers);
        TransferRow.KEY_HASH.set(row, 0);
        return rowType;
    }

    /** Returns whether {@code record} is a transfer. Does not advance its content. */
    static boolean isTransfer(HistoryRecord record) {
        return record.hasRow()
                ? (record.rowType() & TRANSFER_ROW_FLAG) != 0
                : record.indexed() && Level2HistoryFormat.isTransfer(record.content());
    }

    static TransferRecord readTransfer(int shard, HistoryRecord record) {
        if (!isTransfer(record)) {
            throw new MalformedDataException("the record with rowType=%d is no transfer".formatted(record.rowType()));
        }
        TransferRecord transfer =
                record.hasRow() ? readStoredRow(shard, record) : Level2HistoryFormat.readTransfer(shard, record);
        transfer.setState(transfer.getReason() == null ? TransferState.COMPLETED : TransferState.COMPENSATED);
        return transfer;
    }

    /** The fields that were appended to the layout after {@code record} was written are 0. */
    private static TransferRecord readStoredRow(int shard, HistoryRecord record) {
        long[] row = record.row();
        int stampWidth = TransferRow.COLUMNS_PER_STAMP * (int) TransferRow.STAMP_COUNT.get(row);
        var transfer = new TransferRecord();
        System.arraycopy(row, 0, transfer.values, 0, row.length - stampWidth);
        System.arraycopy(row, row.length - stampWidth, transfer.values, TransferRow.getColumnCount(0), stampWidth);
        TransferRow.KEY_HASH.set(transfer.values, record.keyHash());
        transfer.shard = shard;
        ByteReader content = record.content();
        if (content.hasRemaining()) {
            transfer.details = Arrays.copyOfRange(
                    content.getArray(), content.getPosition(), content.getPosition() + content.getRemaining());
        }
        return transfer;
    }

    /** Returns the first transfer that satisfies {@code filter}, which resolves hash collisions. */
    public static @Nullable TransferRecord findFirstMatch(
            List<HistoryRecord> records, int shard, Predicate<TransferRecord> filter) {
        for (HistoryRecord record : records) {
            TransferRecord transfer = isTransfer(record) ? readTransfer(shard, record) : null;
            if (transfer != null && filter.test(transfer)) {
                return transfer;
            }
        }
        return null;
    }

    public static @Nullable TransferRecord findById(HistoryReader history, TransferId id) {
        return history.findNewest(
                id.keyHash(),
                record -> findFirstMatch(
                        List.of(record),
                        id.shard(),
                        transfer -> transfer.getId().equals(id)));
    }

    /** Scans on past other indexed records, because an event stream pauses after a page that is not full. */
    public static Response listEvents(HistoryReader history, ListEvents request) {
        try {
            List<Response.Transfer> transfers = new ArrayList<>();
            long offset = request.offset();
            for (int scanCount = 0; scanCount < MAX_SCANS_PER_PAGE; scanCount++) {
                int missingCount = request.limit() - transfers.size();
                HistoryReader.Scan scan = history.scanIndexed(offset, missingCount);
                if (scan == null) {
                    return Problems.createCursorExpired(request.offset());
                }
                scan.records().stream()
                        .filter(TransferRecords::isTransfer)
                        .forEach(record -> transfers.add(
                                readTransfer(request.shard(), record).toResponse()));
                offset = scan.nextOffset();
                if (transfers.size() == request.limit() || scan.records().size() < missingCount) {
                    break;
                }
            }
            return new Response.EventPage(transfers, offset, history.computeChecksumBefore(offset));
        } catch (MalformedDataException exception) {
            return Problems.createInvalidCursor(request.offset());
        }
    }
}
