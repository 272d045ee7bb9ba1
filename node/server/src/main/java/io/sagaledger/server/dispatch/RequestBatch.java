package io.sagaledger.server.dispatch;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.RowRequest;
import java.util.BitSet;

/** Requests that one API thread collects and then passes to one worker. */
final class RequestBatch {

    /** The type codes of the rare operations, whose rows only wrap their encoding. */
    private static final BitSet WRAPPED_TYPE_CODES = Operations.ALL.stream()
            .filter(spec -> !RowRequest.class.isAssignableFrom(spec.type()))
            .mapToInt(spec -> spec.code())
            .collect(BitSet::new, BitSet::set, BitSet::or);

    private final ResponseOutbox.Destination destination;

    /** For each row, its request id and the request. */
    private final RecordQueue rows;

    private int rowCount;

    RequestBatch(ResponseOutbox.Destination destination) {
        this.destination = destination;
        rows = destination.getRowExchange().takeQueue();
    }

    void addRow(RequestRow request, long requestId) {
        rows.addValue(requestId);
        rows.addRecord(request);
        rowCount++;
    }

    int getRequestCount() {
        return rowCount;
    }

    /** Runs on the thread of {@code host}. */
    void submitRequests(ShardHost host) {
        int client = destination.getClient(host);
        var request = new RequestRow();
        while (!rows.isEmpty()) {
            long requestId = rows.removeValue();
            rows.removeRecord(request);
            if (WRAPPED_TYPE_CODES.get(request.getTypeCode())) {
                submitWrappedRequest(host, request, requestId);
            } else {
                host.submitRow(request, client, requestId);
            }
        }
        destination.getRowExchange().recycleQueue(rows);
    }

    private void submitWrappedRequest(ShardHost host, RequestRow row, long requestId) {
        var request = (Request) row.decodeRequest(RequestFormat.INSTANCE);
        PaymentRequests.submitRequest(
                host,
                row.getPrincipal(),
                request,
                row.getSource(),
                response -> destination.sendResponse(requestId, request, response));
    }

    /** Answers all requests of a batch that no worker has received. */
    void refuseRequests(Response refusal) {
        var refusals = new ResponseBatch(destination.getRowExchange());
        var request = new RequestRow();
        while (!rows.isEmpty()) {
            long requestId = rows.removeValue();
            rows.removeRecord(request);
            refusals.addResponse(requestId, request.decodeRequest(RequestFormat.INSTANCE), refusal);
        }

        destination.sendBatch(refusals);
    }
}
