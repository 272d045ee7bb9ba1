package io.sagaledger.server.dispatch;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.RequestRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Requests that one API thread collects and then passes to one worker. */
final class RequestBatch {

    private record Submission(Principal principal, Request request, Consumer<Response> callback) {}

    private final ResponseOutbox.Destination destination;
    private final List<Submission> submissions = new ArrayList<>();

    /** For each row, its request id and the request. */
    private final RecordQueue rows;

    private int rowCount;

    RequestBatch(ResponseOutbox.Destination destination) {
        this.destination = destination;
        rows = destination.getRowExchange().takeQueue();
    }

    void addRequest(Principal principal, Request request, Consumer<Response> callback) {
        submissions.add(new Submission(principal, request, callback));
    }

    void addRow(RequestRow request, long requestId) {
        rows.addValue(requestId);
        rows.addRecord(request);
        rowCount++;
    }

    int getRequestCount() {
        return submissions.size() + rowCount;
    }

    /** Runs on the thread of {@code host}. */
    void submitRequests(ShardHost host) {
        int client = destination.getClient(host);
        var request = new RequestRow();
        while (!rows.isEmpty()) {
            long requestId = rows.removeValue();
            rows.removeRecord(request);
            host.submitRow(request, client, requestId);
        }
        destination.getRowExchange().recycleQueue(rows);
        for (Submission submission : submissions) {
            PaymentRequests.submitRequest(
                    host,
                    submission.principal(),
                    submission.request(),
                    destination.wrapCallback(submission.callback()));
        }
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
        submissions.forEach(submission -> refusals.addResponse(submission.callback(), refusal));
        destination.sendBatch(refusals);
    }
}
