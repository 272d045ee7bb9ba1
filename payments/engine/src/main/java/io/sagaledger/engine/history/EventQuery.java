package io.sagaledger.engine.history;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of events. It scans the history, and then completes each {@link HoldNotice} from the saga, or from the terminal record if
 * the saga has ended. Its stages run one after another, on a read thread and on the apply thread.
 */
public final class EventQuery {
    /** Bounds the work of one page within a long run of records that are not listed. */
    private static final int MAX_SCANS_PER_PAGE = 256;

    /** An outcome or a notice, which a scan from {@code scanOffset} returns at {@code scanIndex}. */
    private record Candidate(
            @Nullable TransferRecord outcome, @Nullable HoldNotice notice, long scanOffset, int scanIndex) {}

    private final ListEvents request;
    private final Principal viewer;
    private final Function<TransferId, @Nullable TransferRecord> sagaFinder;
    private final int extraRowType;
    private final List<Candidate> candidates = new ArrayList<>();
    private final Map<TransferId, Response.Transfer> openHoldsById = new HashMap<>();
    private long scanEndOffset;

    /** {@code sagaFinder} is called only on the apply thread. */
    public EventQuery(ListEvents request, Principal viewer, Function<TransferId, @Nullable TransferRecord> sagaFinder) {
        this.request = request;
        this.viewer = viewer;
        this.sagaFinder = sagaFinder;
        extraRowType = request.includesHolds() ? HoldNotice.ROW_TYPE : HistoryRecord.NO_ROW;
    }

    public ApplyResult readPage() {
        return new ApplyResult.BulkRead(viewer.participantId(), new ApplyResult.Deferred(this::scanHistory));
    }

    private ApplyResult scanHistory(HistoryReader history) {
        // The store can repeat a task.
        candidates.clear();
        scanEndOffset = request.offset();
        try {
            for (int scanCount = 0; scanCount < MAX_SCANS_PER_PAGE; scanCount++) {
                int missingCount = request.limit() - candidates.size();
                HistoryReader.Scan scan = history.scanRecords(scanEndOffset, missingCount, extraRowType);
                if (scan == null) {
                    return createExpiredResult();
                }
                addCandidates(scan);
                if (candidates.size() == request.limit() || scan.records().size() < missingCount) {
                    break;
                }
            }
        } catch (MalformedDataException _) {
            return new ApplyResult.Ready(Problems.createInvalidCursor(request.offset()));
        }
        return candidates.stream().allMatch(candidate -> candidate.notice() == null)
                ? buildPage(history)
                : new ApplyResult.GenerationRead(_ -> findOpenHolds());
    }

    private void addCandidates(HistoryReader.Scan scan) {
        for (int index = 0; index < scan.records().size(); index++) {
            HistoryRecord record = scan.records().get(index);
            HoldNotice notice =
                    record.rowType() == HoldNotice.ROW_TYPE ? HoldNotice.readRow(request.shard(), record.row()) : null;
            if (notice == null ? TransferRecords.isTransfer(record) : notice.isVisibleTo(viewer)) {
                TransferRecord outcome = notice == null ? TransferRecords.readTransfer(request.shard(), record) : null;
                candidates.add(new Candidate(outcome, notice, scanEndOffset, index));
            }
        }
        scanEndOffset = scan.nextOffset();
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
        int metadataBytes = 0;
        long nextOffset = scanEndOffset;
        for (Candidate candidate : candidates) {
            if (metadataBytes >= Response.EventPage.MAX_METADATA_BYTES
                    || (candidate.notice() != null && !events.isEmpty() && history.isReadBudgetExhausted())) {
                // Only a scan tells the offset of a record.
                HistoryReader.Scan listed =
                        history.scanRecords(candidate.scanOffset(), candidate.scanIndex(), extraRowType);
                if (listed == null) {
                    return createExpiredResult();
                }
                nextOffset = listed.nextOffset();
                break;
            }
            Response.Transfer event = readEvent(history, candidate);
            if (event == null) {
                return createExpiredResult();
            }
            events.add(event);
            metadataBytes += event.metadata().estimateJsonBytes();
        }
        return new ApplyResult.Ready(
                new Response.EventPage(events, nextOffset, history.computeChecksumBefore(nextOffset)));
    }

    private ApplyResult createExpiredResult() {
        return new ApplyResult.Ready(Problems.createCursorExpired(request.offset()));
    }

    /** Returns null if retention has deleted the hold since the scan. */
    private Response.@Nullable Transfer readEvent(HistoryReader history, Candidate candidate) {
        if (candidate.outcome() != null) {
            return candidate.outcome().toResponse();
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
