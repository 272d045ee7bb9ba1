package io.sagaledger.bench.trace;

import io.sagaledger.bench.check.ExpectedSaga;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the answers have shown about one key of a trace. Several rows can use the key at the same time. */
final class TraceSaga {
    private final long creationMillis = System.currentTimeMillis();
    private CreateSaga request;
    private Outcome outcome = Outcome.REFUSED;
    private long capturedAmount = ExpectedSaga.UNKNOWN_AMOUNT;
    private @Nullable String transferId;
    private int unansweredCreationCount;
    private final List<TraceRow> deferredDecisions = new ArrayList<>();

    TraceSaga(CreateSaga request) {
        this.request = request;
    }

    void onCreationSent() {
        unansweredCreationCount++;
    }

    /** Returns the decisions that waited for this answer. */
    List<TraceRow> onCreationFinished(boolean mayHaveEffect) {
        unansweredCreationCount--;
        if (mayHaveEffect && transferId == null) {
            outcome = Outcome.UNKNOWN;
        }
        List<TraceRow> decisions = List.copyOf(deferredDecisions);
        deferredDecisions.clear();
        return decisions;
    }

    /** Keeps the decision until the creation is answered. Returns false if no answer is awaited. */
    boolean deferDecision(TraceRow decision) {
        return transferId == null && unansweredCreationCount > 0 && deferredDecisions.add(decision);
    }

    /** Records a transfer that was returned for this key. Returns true if it is the first terminal one. */
    boolean recordTransfer(ApiRequest answeredRequest, Result result) {
        if (answeredRequest instanceof CreateSaga creation) {
            request = creation;
        }
        if (outcome.observation().isTerminal()) {
            return false;
        }
        transferId = result.transferId;
        // A hold of a trace can expire or be decided at any time.
        outcome = result.state.isTerminal()
                ? Outcome.fromResult(result)
                : Outcome.fromResult(result).withUnknownState();
        capturedAmount = result.state == SagaState.COMPLETED ? result.capturedAmount : ExpectedSaga.UNKNOWN_AMOUNT;
        return result.state.isTerminal();
    }

    /** Returns what the answer to a request that is sent now must agree with. */
    Outcome getKnownOutcome() {
        return transferId == null ? Outcome.UNKNOWN : outcome;
    }

    @Nullable
    String getTransferId() {
        return transferId;
    }

    ExpectedSaga toExpectedSaga() {
        return new ExpectedSaga(request, outcome, capturedAmount, creationMillis, transferId);
    }
}
