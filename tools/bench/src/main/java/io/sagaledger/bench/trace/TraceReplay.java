package io.sagaledger.bench.trace;

import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.DecideHold;
import io.sagaledger.bench.client.ApiRequest.GetAccount;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.ListEntries;
import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.load.Recorder;
import io.sagaledger.bench.metrics.Counter;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.RunClock;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one worker's rows of a trace: each at its offset, to its own site, once. */
final class TraceReplay implements Activity {
    private static final int MAX_ROWS_PER_TICK = 4096;
    private static final int ENTRIES_PER_PAGE = 20;

    private record SagaKey(long payer, String key) {}

    private final List<TraceRow> rows;
    private final Map<String, Integer> siteIndexes;
    private final RunClock clock;
    private final FailoverClient client;
    private final Recorder recorder;
    private final Map<SagaKey, TraceSaga> sagasByKey;
    private final List<TraceSaga> sagas = new ArrayList<>();
    private int nextRowIndex;

    TraceReplay(
            List<TraceRow> rows,
            Map<String, Integer> siteIndexes,
            RunClock clock,
            FailoverClient client,
            Recorder recorder) {
        this.rows = rows;
        this.siteIndexes = siteIndexes;
        this.clock = clock;
        this.client = client;
        this.recorder = recorder;
        sagasByKey = HashMap.newHashMap(rows.size());
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        for (int count = 0; count < MAX_ROWS_PER_TICK && nextRowIndex < rows.size(); count++) {
            TraceRow row = rows.get(nextRowIndex);
            long scheduledNanos = clock.startNanos() + TimeUnit.MICROSECONDS.toNanos(row.offsetMicros());
            if (scheduledNanos > nowNanos) {
                break;
            }
            if (count == 0) {
                recorder.timeline().recordSendLag(scheduledNanos, nowNanos);
            }
            nextRowIndex++;
            submitRow(row, scheduledNanos, nowNanos);
        }
        return nextRowIndex == rows.size();
    }

    @Nullable
    ExpectedSaga getExpectedSaga(long sagaIndex) {
        return sagaIndex < sagas.size() ? sagas.get((int) sagaIndex).toExpectedSaga() : null;
    }

    private void submitRow(TraceRow row, long scheduledNanos, long nowNanos) {
        TraceSaga saga = sagasByKey.get(new SagaKey(row.payer(), row.key()));
        Operation operation = switch (row.type()) {
            case TRANSFER, AUTHORIZE -> createSagaOperation(row, saga, scheduledNanos);
            case ACCEPT, REJECT -> createDecisionOperation(row, saga, scheduledNanos);
            case GET_TRANSFER ->
                new RowOperation(row, new GetTransfer(row.payer(), row.key()), saga, LatencyKind.READ, scheduledNanos);
            case GET_ACCOUNT ->
                new RowOperation(row, new GetAccount(row.payer()), null, LatencyKind.READ, scheduledNanos);
            case LIST_ENTRIES ->
                new RowOperation(
                        row,
                        new ListEntries(row.payer(), ENTRIES_PER_PAGE, null),
                        null,
                        LatencyKind.ENTRIES_PAGE,
                        scheduledNanos);
        };
        if (operation != null) {
            client.submitOperation(operation, nowNanos);
        }
    }

    private Operation createSagaOperation(TraceRow row, @Nullable TraceSaga existingSaga, long scheduledNanos) {
        CreateSaga request = row.getCreationRequest();
        TraceSaga saga = existingSaga;
        LatencyKind kind = LatencyKind.RETRY;
        if (saga == null) {
            saga = new TraceSaga(request);
            sagasByKey.put(new SagaKey(row.payer(), row.key()), saga);
            sagas.add(saga);
            recorder.timeline().incrementCounter(Counter.SUBMITTED, scheduledNanos);
            kind = row.type() == TraceRow.Type.AUTHORIZE ? LatencyKind.ACKNOWLEDGEMENT : LatencyKind.TRANSFER;
        }
        saga.onCreationSent();
        return new RowOperation(row, request, saga, kind, scheduledNanos);
    }

    /** Returns null if the decision waits for its hold's acknowledgement, or can never be sent. */
    private @Nullable Operation createDecisionOperation(TraceRow row, @Nullable TraceSaga saga, long scheduledNanos) {
        if (saga != null && saga.deferDecision(row)) {
            return null;
        }
        String transferId = saga == null ? null : saga.getTransferId();
        if (transferId == null) {
            recorder.recordMiss(LatencyKind.DECISION, scheduledNanos, "hold_not_acknowledged");
            return null;
        }
        return new RowOperation(
                row,
                new DecideHold(transferId, row.type() == TraceRow.Type.ACCEPT, row.amount()),
                saga,
                LatencyKind.DECISION,
                scheduledNanos);
    }

    private final class RowOperation extends MeasuredOperation {
        private final TraceRow row;
        private final @Nullable TraceSaga saga;
        private final LatencyKind kind;
        private final Outcome outcomeAtSend;

        RowOperation(
                TraceRow row, ApiRequest request, @Nullable TraceSaga saga, LatencyKind kind, long scheduledNanos) {
            super(request, scheduledNanos, kind, recorder);
            this.row = row;
            this.saga = saga;
            this.kind = kind;
            outcomeAtSend = saga == null ? Outcome.UNKNOWN : saga.getKnownOutcome();
        }

        @Override
        protected int getPinnedSiteIndex() {
            return Objects.requireNonNull(siteIndexes.get(row.site()));
        }

        /** An error such as 404, 409 or 422 can be the correct answer to a recorded request, so it is not a miss. */
        @Override
        protected void onAnswer(Result result, long nowNanos) {
            if (result.hasEntryGap || result.balance < 0 || result.status >= HttpURLConnection.HTTP_INTERNAL_ERROR) {
                reportViolation("no server error, negative balance or gap in the entries", result);
            }
            if (saga != null && (result.status == Result.OK || result.status == Result.NOT_FOUND)) {
                recordSagaResult(saga, result, nowNanos);
            }
            if (kind == LatencyKind.TRANSFER && result.reason.equals("expired")) {
                recordMiss(result.reason);
            }
            recordLatency(
                    kind == LatencyKind.TRANSFER && !reachedCredit(result) ? LatencyKind.DECLINE : kind, nowNanos);
            finishCreation(nowNanos);
        }

        @Override
        protected void onUnavailable(long nowNanos) {
            finishCreation(nowNanos);
        }

        private void recordSagaResult(TraceSaga knownSaga, Result result, long nowNanos) {
            // Concurrent answers can arrive out of order, but two terminal ones must always agree.
            Outcome expected = result.state.isTerminal() ? knownSaga.getKnownOutcome() : outcomeAtSend;
            if (!expected.permitsResult(result)) {
                reportViolation(expected.toString(), result);
            } else if (result.status == Result.OK && knownSaga.recordTransfer(getRequest(), result)) {
                recorder.countTerminal(result.state, nowNanos);
            }
        }

        private void finishCreation(long nowNanos) {
            if (saga != null && getRequest() instanceof CreateSaga) {
                saga.onCreationFinished(mayHaveEffect()).forEach(decision -> submitRow(decision, nowNanos, nowNanos));
            }
        }

        private static boolean reachedCredit(Result result) {
            return result.state == SagaState.COMPLETED
                    || result.reason.startsWith("payee_")
                    || result.reason.equals("currency_mismatch");
        }
    }
}
