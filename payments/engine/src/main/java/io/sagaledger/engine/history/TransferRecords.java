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
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads terminal transfers from indexed history records, and looks them up. Safe on any thread. */
public final class TransferRecords {
    /** Bounds the work of one page within a long run of other indexed records. */
    private static final int MAX_SCANS_PER_PAGE = 256;

    private TransferRecords() {}

    /** Returns whether {@code record} is a transfer. Does not advance its content. */
    static boolean isTransfer(HistoryRecord record) {
        return record.hasRow()
                ? StoredTransferRow.isTransfer(record.rowType())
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

    private static TransferRecord readStoredRow(int shard, HistoryRecord record) {
        var transfer = new TransferRecord();
        StoredTransferRow.readRow(record.row(), transfer.values);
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

    /** Returns null unless {@code request} lists {@code record}. */
    private static @Nullable TransferRecord readEvent(ListEvents request, HistoryRecord record) {
        if (request.includesHolds() && StoredTransferRow.isHoldNotice(record.rowType())) {
            TransferRecord hold = readStoredRow(request.shard(), record);
            hold.setState(TransferState.HELD);
            return hold;
        }
        return isTransfer(record) ? readTransfer(request.shard(), record) : null;
    }

    /** Scans on past other indexed records, because an event stream pauses after a page that is not full. */
    public static Response listEvents(HistoryReader history, ListEvents request) {
        try {
            List<Response.Transfer> transfers = new ArrayList<>();
            long offset = request.offset();
            int freeMetadataBytes = Response.EventPage.MAX_METADATA_BYTES;
            for (int scanCount = 0; scanCount < MAX_SCANS_PER_PAGE; scanCount++) {
                int missingCount = request.limit() - transfers.size();
                HistoryReader.Scan scan = history.scanIndexed(offset, missingCount);
                if (scan == null) {
                    return Problems.createCursorExpired(request.offset());
                }
                int readCount = 0;
                while (readCount < scan.records().size() && freeMetadataBytes > 0) {
                    TransferRecord event = readEvent(request, scan.records().get(readCount++));
                    if (event != null) {
                        transfers.add(event.toResponse());
                        freeMetadataBytes -= transfers.getLast().metadata().estimateJsonBytes();
                    }
                }
                // Only a scan tells the offset after a record.
                offset = readCount == scan.records().size()
                        ? scan.nextOffset()
                        : Objects.requireNonNull(history.scanIndexed(offset, readCount))
                                .nextOffset();
                if (freeMetadataBytes <= 0
                        || transfers.size() == request.limit()
                        || scan.records().size() < missingCount) {
                    break;
                }
            }
            return new Response.EventPage(transfers, offset, history.computeChecksumBefore(offset));
        } catch (MalformedDataException exception) {
            return Problems.createInvalidCursor(request.offset());
        }
    }
}
