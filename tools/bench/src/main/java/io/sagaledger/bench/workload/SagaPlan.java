package io.sagaledger.bench.workload;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.DecideHold;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.SagaMode;

/**
 * One generated saga.
 *
 * @param sequence its position among the sagas of the worker {@code workerIndex}
 * @param capturedAmount what the payee gets if it completes
 */
record SagaPlan(int workerIndex, long sequence, SagaKind kind, CreateSaga request, long capturedAmount) {
    GetTransfer getLookupRequest() {
        return new GetTransfer(request.payer(), request.key());
    }

    DecideHold getDecisionRequest(String transferId) {
        return new DecideHold(
                transferId, kind == SagaKind.ACCEPTED_HOLD, capturedAmount == request.amount() ? 0 : capturedAmount);
    }

    /** Returns a retry of the transfer that is answered at its terminal state. */
    CreateSaga getWaitingRequest() {
        return new CreateSaga(
                SagaMode.WAIT_TERMINAL,
                request.key(),
                request.payer(),
                request.payee(),
                request.amount(),
                request.timeoutMillis());
    }
}
