package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.Principal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of events. It scans the history, decodes only the rows whose participant columns its subscribers select, and then
 * completes each {@link HoldNotice} from the saga, or from the terminal record if the saga has ended. Its stages run one after another,
 * on a read thread and on the apply thread.
 */
public final class EventQuery {
    /** Bounds the work of one page within a long run of records that are not selected. */
    private static final int MAX_SCANNED_COUNT = 65_536;

    /** An outcome or a notice. */
    private record Candidate(
            long offset,
            Response.@Nullable Transfer outcome,
            @Nullable HoldNotice notice) {}

    private final ListEvents request;
    private final EventSubscribers subscribers;
    private final long endOffset;
    private final long maxMetadataBytes;
    private final Function<TransferId, @Nullable TransferRecord> sagaFinder;
    private final List<Candidate> candidates = new ArrayList<>();
    private final Map<TransferId, Response.Transfer> openHoldsById = new HashMap<>();
    private long scanEndOffset;
    private int scannedCount;
    private long outcomeMetadataBytes;

    private EventQuery(
            ListEvents request,
            EventSubscribers subscribers,
            long endOffset,
            Function<TransferId, @Nullable TransferRecord> sagaFinder) {
        this.request = request;
        this.subscribers = subscribers;
        this.endOffset = endOffset;
        this.sagaFinder = sagaFinder;
        maxMetadataBytes = (long) request.limit() * Response.EventPage.METADATA_BYTES_PER_TRANSFER;
    }

    /**
     * Answers {@code request} as if the history ended at {@code publishedOffset}, which is a record boundary: no event or position
     * beyond it leaves the replica. {@code sagaFinder} is called only on the apply thread.
     */
    public static ApplyResult readPage(
            ListEvents request,
            Principal caller,
            long publishedOffset,
            Function<TransferId, @Nullable TransferRecord> sagaFinder) {
        if (request.offset() == ListEvents.END_OF_HISTORY) {
            var positionQuery = new ListEvents(request.shard(), publishedOffset, 0, request.confirmed());
            return readPage(positionQuery, caller, publishedOffset, sagaFinder);
        }
        // A cursor from a replica that is further ahead must not move backwards, and a poll at the end needs no
        // checksum.
        if (request.offset() > publishedOffset || (request.offset() == publishedOffset && request.limit() > 0)) {
            return new ApplyResult.Ready(Response.EventPage.createEmpty(request.offset()));
        }
        if (request.offset() < 0) {
            return new ApplyResult.Ready(Problems.createInvalidCursor(request.offset()));
        }
        if (request.subscribers() != null && caller.isOperator()) {
            // All streams of a node wait for this read, so it must not queue behind the operator's exports.
            return new EventQuery(request, request.subscribers(), publishedOffset, sagaFinder).deferScan();
        }
        var subscribers = EventSubscribers.ofParticipant(caller.participantId(), request.includesHolds());
        return new ApplyResult.BulkRead(
                caller.participantId(), new EventQuery(request, subscribers, publishedOffset, sagaFinder).deferScan());
    }

    private ApplyResult.Deferred deferScan() {
        return new ApplyResult.Deferred(this::scanHistory);
    }

    private ApplyResult scanHistory(HistoryReader history) {
        // The store can repeat a task.
        candidates.clear();
        scannedCount = 0;
        outcomeMetadataBytes = 0;
        long startOffset = request.offset();
        if (request.fromMillis() > 0) {
            if (!TimeSearch.isRetainedFrom(history, request.fromMillis())) {
                return new ApplyResult.Ready(new Response.Problem(
                        ErrorCode.CURSOR_EXPIRED,
                        "from=%s precedes the retained history".formatted(Instant.ofEpochMilli(request.fromMillis()))));
            }
            startOffset = Math.min(endOffset, TimeSearch.findOffsetAfterEarlierRecords(history, request.fromMillis()));
        }
        try {
            scanEndOffset = history.scanRecords(startOffset, request.limit() == 0 ? 0 : endOffset, record -> {
                addIfSelected(record);
                return ++scannedCount < MAX_SCANNED_COUNT
                        && candidates.size() < request.limit()
                        && outcomeMetadataBytes < maxMetadataBytes
                        && !history.isReadBudgetExhausted();
            });
        } catch (MalformedDataException _) {
            return new ApplyResult.Ready(Problems.createInvalidCursor(request.offset()));
        }
        if (scanEndOffset == HistoryReader.DROPPED) {
            return createExpiredResult();
        }
        return candidates.stream().allMatch(candidate -> candidate.notice() == null)
                ? buildPage(history)
                : new ApplyResult.GenerationRead(_ -> findOpenHolds());
    }

    private void addIfSelected(HistoryReader.ScannedRecord record) {
        int rowType = record.getRowType();
        if (StoredTransferRow.isTransfer(rowType)) {
            if (StoredTransferRow.isSelected(record, subscribers)) {
                addOutcome(record.getOffset(), record.readRecord());
            }
        } else if (rowType == HoldNotice.ROW_TYPE) {
            if (HoldNotice.isSelected(record, subscribers)) {
                HoldNotice notice =
                        HoldNotice.readRow(request.shard(), record.readRecord().row());
                candidates.add(new Candidate(record.getOffset(), null, notice));
            }
        } else if (rowType == HistoryRecord.NO_ROW && record.isIndexed()) {
            // The transfers of feature levels 1 and 2 have no columns.
            HistoryRecord stored = record.readRecord();
            if (TransferRecords.isTransfer(stored)) {
                addOutcome(record.getOffset(), stored);
            }
        }
    }

    private void addOutcome(long offset, HistoryRecord record) {
        Response.Transfer outcome =
                TransferRecords.readTransfer(request.shard(), record).toResponse();
        // The payee's column can be only a hint, which the response omits.
        if (subscribers.selectsOutcome(outcome.payerParticipantId(), outcome.payeeParticipantId())) {
            candidates.add(new Candidate(offset, outcome, null));
            outcomeMetadataBytes += outcome.metadata().estimateJsonBytes();
        }
    }

    private ApplyResult findOpenHolds() {
        for (Candidate candidate : candidates) {
            TransferRecord saga = candidate.notice() == null
                    ? null
                    : sagaFinder.apply(candidate.notice().id());
            if (saga != null) {
                openHoldsById.put(saga.getId(), saga.toResponse());
            }
        }
        return new ApplyResult.Deferred(this::buildPage);
    }

    private ApplyResult buildPage(HistoryReader history) {
        List<Response.Transfer> events = new ArrayList<>();
        List<Long> offsets = new ArrayList<>();
        long metadataBytes = 0;
        long nextOffset = scanEndOffset;
        for (Candidate candidate : candidates) {
            if (metadataBytes >= maxMetadataBytes
                    || (candidate.notice() != null && !events.isEmpty() && history.isReadBudgetExhausted())) {
                nextOffset = candidate.offset();
                break;
            }
            Response.Transfer event = readEvent(history, candidate);
            if (event == null) {
                return createExpiredResult();
            }
            events.add(event);
            offsets.add(candidate.offset());
            metadataBytes += event.metadata().estimateJsonBytes();
        }
        return new ApplyResult.Ready(new Response.EventPage(
                events,
                offsets,
                nextOffset,
                history.computeChecksumBefore(nextOffset),
                nextOffset < endOffset,
                scannedCount));
    }

    private ApplyResult createExpiredResult() {
        return new ApplyResult.Ready(Problems.createCursorExpired(request.offset()));
    }

    /** Returns null if retention has deleted the hold since the scan. */
    private Response.@Nullable Transfer readEvent(HistoryReader history, Candidate candidate) {
        if (candidate.outcome() != null) {
            return candidate.outcome();
        }
        HoldNotice notice = Objects.requireNonNull(candidate.notice());
        Response.Transfer open = openHoldsById.get(notice.id());
        if (open != null) {
            return notice.revertToHeld(open);
        }
        TransferRecord ended = TransferRecords.findById(history, notice.id());
        return ended == null ? null : notice.revertToHeld(ended.toResponse());
    }
}
