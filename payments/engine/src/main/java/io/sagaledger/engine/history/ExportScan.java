package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.context.ShardWindows;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.ExportedTransfer;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.SettlementWindow;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the records of one page of an export. Used by one task, off the apply thread. */
public final class ExportScan {
    /** Bounds a page that has few matching records to about 2 ms of a read thread. */
    private static final int MAX_SCANNED_COUNT = 16_384;

    /** A scan of the columns in this many bytes takes as long as decoding one record. */
    private static final int COLUMN_SCAN_BYTES_PER_RECORD = 128;

    private static final int OPENING_ROW_TYPE = EntryRow.toRowType(AccountEntry.Type.OPENING);

    private static final int MAX_TEXT_BYTES = 128 << 10;

    private final ExportHistory request;
    private final Principal viewer;
    private final boolean readsTransfers;
    private final EventSubscribers subscribers;
    private final KeyHasher keyHasher;
    private final boolean selectsSealedWindow;
    private final List<ExportedTransfer> transfers = new ArrayList<>();
    private final List<EntryRecord> entries = new ArrayList<>();
    private int decodedCount;
    private long columnScanBytes;
    private int textBytes;
    /** The offset before which no record has the selected window. */
    private long minOffset = 1;

    private long nextOffset;
    private long endOffset;
    private @Nullable ExportCursor nextCursor;
    private boolean truncated;

    /** A settle entry needs its transfer, which is usually the latest one. */
    private @Nullable HistoryRecord lastTransfer;

    private long lastTransferOffset;

    /** Runs on the apply thread, because it reads the windows of {@code context}. */
    public ExportScan(ExportHistory request, Principal viewer, MachineContext context) {
        ShardWindows windows = context.getWindows();
        keyHasher = context.getKeyHasher();
        selectsSealedWindow =
                request.window() != SettlementWindow.NONE && request.window() <= windows.getSealedWindow();
        if (request.window() > windows.getOpenWindow()) {
            minOffset = Long.MAX_VALUE;
        } else if (request.window() > windows.getSealedWindow()) {
            minOffset = windows.getUnsealedWindow(request.window()).startOffset();
        }
        this.request = request;
        this.viewer = viewer;
        readsTransfers = request.content() != ExportHistory.Content.ENTRIES;
        subscribers = EventSubscribers.ofParticipant(viewer.participantId(), false);
    }

    /** Returns why the request is refused, or null. */
    public Response.@Nullable Problem readRecords(HistoryReader history) {
        if (request.content() == ExportHistory.Content.CLOSED_WINDOW && !selectsSealedWindow) {
            return new Response.Problem(
                    ErrorCode.INVALID_STATE,
                    "window=%d is not sealed on this replica of shard=%d".formatted(request.window(), request.shard()));
        }
        ExportCursor cursor = request.cursor();
        if (cursor == null) {
            findRange(history);
        } else {
            Response.Problem problem = checkCursor(history, cursor);
            if (problem != null) {
                return problem;
            }
            nextOffset = cursor.offset();
            endOffset = cursor.endOffset();
        }
        if (!readsTransfers) {
            scanEntries(history);
        } else if (nextOffset < endOffset && !tryScanTransfers(history)) {
            return Problems.createCursorExpired(nextOffset);
        }
        if (nextOffset < endOffset) {
            nextCursor = new ExportCursor(nextOffset, endOffset, history.computeChecksumBefore(nextOffset));
        }
        return null;
    }

    private void findRange(HistoryReader history) {
        endOffset = TimeSearch.findFirstOffset(history, request.range().toMillis());
        if (selectsSealedWindow) {
            WindowRecord window = WindowRecord.findByWindow(history, keyHasher, request.window());
            endOffset = window == null ? 0 : Math.min(endOffset, window.endOffset());
            minOffset = window == null ? 0 : window.startOffset();
        }
        long fromMillis = request.range().fromMillis();
        if (request.window() == SettlementWindow.NONE) {
            nextOffset = TimeSearch.findFirstOffset(history, fromMillis);
            truncated = !TimeSearch.isRetainedFrom(history, fromMillis);
        } else {
            // The search for the oldest record could read the archive, although the window is recent.
            nextOffset = Math.max(
                    minOffset,
                    fromMillis <= 0 ? history.getFirstOffset() : TimeSearch.findFirstOffset(history, fromMillis));
            truncated = minOffset < history.getFirstOffset() && !TimeSearch.isRetainedFrom(history, fromMillis);
        }
    }

    private boolean isSelected(int window) {
        return request.window() == SettlementWindow.NONE || request.window() == window;
    }

    /** Returns the entries of all participants, because only the ledger knows who holds an account. */
    public List<EntryRecord> getEntries() {
        return entries;
    }

    public Response.ExportPage createPage(List<ExportedEntry> visibleEntries) {
        return new Response.ExportPage(
                transfers, visibleEntries, List.of(), viewer.participantId(), getScannedCount(), nextCursor, truncated);
    }

    private static Response.@Nullable Problem checkCursor(HistoryReader history, ExportCursor cursor) {
        if (cursor.endOffset() > history.getEndOffset()) {
            return Problems.createInvalidCursor(cursor.offset());
        }
        try {
            // The empty scan also delays the deletion of the files that the export has yet to read.
            if (history.scanIndexed(cursor.offset(), 0) == null) {
                return Problems.createCursorExpired(cursor.offset());
            }
        } catch (MalformedDataException _) {
            return Problems.createInvalidCursor(cursor.offset());
        }
        int checksum = history.computeChecksumBefore(cursor.offset());
        boolean known =
                checksum != HistoryReader.UNKNOWN_CHECKSUM && cursor.checksum() != HistoryReader.UNKNOWN_CHECKSUM;
        return known && checksum != cursor.checksum() ? Problems.createInvalidCursor(cursor.offset()) : null;
    }

    /** Returns false if retention has dropped the first record. */
    private boolean tryScanTransfers(HistoryReader history) {
        long firstOffset = findRecordOffset(history, nextOffset);
        if (firstOffset >= endOffset) {
            nextOffset = endOffset;
            return true;
        }
        long scanEndOffset = history.scanRecords(firstOffset, endOffset, record -> {
            if (maySelect(record)) {
                addTransferOrOpening(record.readRecord());
            }
            columnScanBytes = record.getOffset() - firstOffset;
            return !isPageFull();
        });
        if (scanEndOffset == HistoryReader.DROPPED) {
            return false;
        }
        nextOffset = scanEndOffset;
        return true;
    }

    /** Decodes no row. The records of feature levels 1 and 2 have no columns. */
    private boolean maySelect(HistoryReader.ScannedRecord record) {
        int rowType = record.getRowType();
        if (!StoredTransferRow.isTransfer(rowType)) {
            return rowType == HistoryRecord.NO_ROW || (rowType == OPENING_ROW_TYPE && includesOpenings());
        }
        return request.account() != 0
                ? StoredTransferRow.hasAccount(record, request.account())
                : viewer.isOperator() || RecentEventIndex.maySelect(subscribers, StoredTransferRow.readParties(record));
    }

    private boolean includesOpenings() {
        return request.content() == ExportHistory.Content.TRANSFERS;
    }

    private void addTransferOrOpening(HistoryRecord record) {
        decodedCount++;
        if (TransferRecords.isTransfer(record)) {
            textBytes += record.content().getRemaining();
            addTransfer(TransferRecords.readTransfer(request.shard(), record));
        } else if (includesOpenings()) {
            addEntry(EntryRecord.readUnlessSettle(record));
        }
    }

    private void scanEntries(HistoryReader history) {
        while (nextOffset < endOffset && !isPageFull()) {
            long startOffset = nextOffset;
            nextOffset = endOffset;
            history.visitRecords(startOffset, (offset, record) -> {
                addImpliedHold(offset, record);
                boolean added = offset < endOffset && !isPageFull() && tryAddRecord(offset, record);
                if (!added) {
                    nextOffset = offset;
                }
                return added;
            });
            if (nextOffset < endOffset && !isPageFull()) {
                addEntry(EntryRecord.readFrom(history, request.shard(), nextOffset));
                nextOffset = findRecordOffset(history, nextOffset + 1);
            }
        }
    }

    /** Returns the offset of the first retained record from {@code minRecordOffset}, or {@link #endOffset} if there is none. */
    private long findRecordOffset(HistoryReader history, long minRecordOffset) {
        long[] followingOffset = {endOffset};
        history.visitRecords(minRecordOffset, (offset, _) -> {
            followingOffset[0] = offset;
            return false;
        });
        return followingOffset[0];
    }

    private boolean isPageFull() {
        return transfers.size() + entries.size() >= request.limit()
                || getScannedCount() >= MAX_SCANNED_COUNT
                || textBytes >= MAX_TEXT_BYTES;
    }

    private int getScannedCount() {
        return decodedCount + (int) (columnScanBytes / COLUMN_SCAN_BYTES_PER_RECORD);
    }

    /** An implied hold has the offset of its transfer, so it belongs to the page that has read that transfer. */
    private void addImpliedHold(long offset, HistoryRecord record) {
        EntryRecord settle = EntryRecord.hasImpliedHold(record) ? decodeEntry(offset, record) : null;
        if (settle != null) {
            addEntry(settle.impliedHold());
        }
    }

    private @Nullable EntryRecord decodeEntry(long offset, HistoryRecord record) {
        return EntryRecord.decodeEntry(
                record,
                request.shard(),
                offset,
                transferOffset -> transferOffset == lastTransferOffset ? lastTransfer : null);
    }

    /** Returns false for a settle entry whose transfer needs a read of its own. */
    private boolean tryAddRecord(long offset, HistoryRecord record) {
        if (TransferRecords.isTransfer(record)) {
            lastTransfer = record;
            lastTransferOffset = offset;
            textBytes += record.content().getRemaining();
        } else if (EntryRecord.isEntry(record)) {
            EntryRecord entry = decodeEntry(offset, record);
            if (entry == null) {
                return false;
            }
            addEntry(entry);
        }
        decodedCount++;
        return true;
    }

    private void addTransfer(TransferRecord transfer) {
        long account = request.account();
        if (isSelected(transfer.getWindow())
                && transfer.isVisibleTo(viewer)
                && (account == 0 || account == transfer.getPayer() || account == transfer.getPayee())) {
            transfers.add(new ExportedTransfer(
                    transfer.getFirstStep().timeMillis(), transfer.getEndMillis(), transfer.toResponse()));
        }
    }

    private void addEntry(@Nullable EntryRecord record) {
        if (record != null
                && isSelected(record.entry().window())
                && (request.account() == 0 || request.account() == record.account())
                && (!readsTransfers || record.entry().type() == AccountEntry.Type.OPENING)) {
            entries.add(record);
        }
    }
}
