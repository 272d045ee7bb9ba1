package io.sagaledger.engine.history;

import com.carrotsearch.hppc.LongArrayList;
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
 * Reads one page of events. It scans the history, or the {@link RecentEventIndex} as far as that reaches, decodes only the rows whose participant columns its subscribers select, and then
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

    /** What a query needs of its replica. {@code sagaFinder} is called only on the apply thread. */
    public record Source(
            RecentEventIndex index, long timeMillis, Function<TransferId, @Nullable TransferRecord> sagaFinder) {}

    private final ListEvents request;
    private final EventSubscribers subscribers;
    private final long endOffset;
    private final long maxMetadataBytes;
    private final Source source;
    private final List<Candidate> candidates = new ArrayList<>();
    private final Map<TransferId, Response.Transfer> openHoldsById = new HashMap<>();
    /** Null unless the scan extends the index. */
    private @Nullable LongArrayList scannedEvents;

    private long scanEndOffset;
    private int scannedCount;
    private long outcomeMetadataBytes;

    private EventQuery(ListEvents request, EventSubscribers subscribers, long endOffset, Source source) {
        this.request = request;
        this.subscribers = subscribers;
        this.endOffset = endOffset;
        this.source = source;
        maxMetadataBytes = (long) request.limit() * Response.EventPage.METADATA_BYTES_PER_TRANSFER;
    }

    /**
     * Answers {@code request} as if the history ended at {@code publishedOffset}, which is a record boundary: no event or position
     * beyond it leaves the replica.
     */
    public static ApplyResult readPage(ListEvents request, Principal caller, long publishedOffset, Source source) {
        if (request.offset() == ListEvents.END_OF_HISTORY) {
            var positionQuery = new ListEvents(request.shard(), publishedOffset, 0, request.confirmed());
            return readPage(positionQuery, caller, publishedOffset, source);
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
            return new EventQuery(request, request.subscribers(), publishedOffset, source).deferScan();
        }
        var subscribers = EventSubscribers.ofParticipant(caller.participantId(), request.includesHolds());
        return ApplyResult.BulkRead.createReplay(
                caller.participantId(), new EventQuery(request, subscribers, publishedOffset, source).deferScan());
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
            scanEndOffset = request.limit() == 0
                    ? history.scanRecords(startOffset, 0, _ -> false)
                    : readRecords(history, startOffset);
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

    /** Returns like {@link HistoryReader#scanRecords}. */
    private long readRecords(HistoryReader history, long startOffset) {
        scannedEvents = null;
        RecentEventIndex.Candidates indexed = startOffset == 0
                ? null
                : source.index().findCandidates(startOffset, endOffset, subscribers, request.limit());
        if (indexed == null) {
            return scanRecords(history, startOffset);
        }
        // An empty scan checks the offset, which can be a client's.
        long offset = history.scanRecords(startOffset, 0, _ -> false);
        for (int index = 0; index < indexed.offsets().size(); index++) {
            if (offset == HistoryReader.DROPPED || !hasRoom(history)) {
                return offset;
            }
            offset = history.scanRecords(indexed.offsets().get(index), endOffset, record -> {
                addIfSelected(record);
                return false;
            });
        }
        if (offset == HistoryReader.DROPPED) {
            return offset;
        }
        boolean hasMoreCandidates = indexed.offsets().size() == request.limit();
        return hasMoreCandidates || !hasRoom(history) ? indexed.endOffset() : scanRecords(history, indexed.endOffset());
    }

    private long scanRecords(HistoryReader history, long startOffset) {
        LongArrayList events = request.subscribers() == null || startOffset == 0 ? null : new LongArrayList();
        scannedEvents = events;
        long nextOffset = history.scanRecords(startOffset, endOffset, record -> {
            addIfSelected(record);
            return hasRoom(history);
        });
        if (events != null && nextOffset != HistoryReader.DROPPED) {
            source.index().addScan(startOffset, nextOffset, events, source.timeMillis());
        }
        return nextOffset;
    }

    private boolean hasRoom(HistoryReader history) {
        return scannedCount == 0
                || (scannedCount < MAX_SCANNED_COUNT
                        && candidates.size() < request.limit()
                        && outcomeMetadataBytes < maxMetadataBytes
                        && !history.isReadBudgetExhausted());
    }

    private void indexEvent(HistoryReader.ScannedRecord record, long parties) {
        if (scannedEvents != null) {
            scannedEvents.add(record.getOffset(), parties);
        }
    }

    private void addIfSelected(HistoryReader.ScannedRecord record) {
        scannedCount++;
        int rowType = record.getRowType();
        if (StoredTransferRow.isTransfer(rowType)) {
            long parties = StoredTransferRow.readParties(record);
            indexEvent(record, parties);
            if (RecentEventIndex.maySelect(subscribers, parties)) {
                addOutcome(record.getOffset(), record.readRecord());
            }
        } else if (rowType == HoldNotice.ROW_TYPE) {
            indexEvent(record, RecentEventIndex.UNKNOWN_PARTIES);
            if (HoldNotice.isSelected(record, subscribers)) {
                HoldNotice notice =
                        HoldNotice.readRow(request.shard(), record.readRecord().row());
                candidates.add(new Candidate(record.getOffset(), null, notice));
            }
        } else if (rowType == HistoryRecord.NO_ROW && record.isIndexed()) {
            // The transfers of feature levels 1 and 2 have no columns.
            indexEvent(record, RecentEventIndex.UNKNOWN_PARTIES);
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
                    : source.sagaFinder().apply(candidate.notice().id());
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
