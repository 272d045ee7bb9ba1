package io.sagaledger.server.dispatch;

import io.sagaledger.engine.runtime.PaymentRequests;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.host.ShardHost;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Requests that one API thread collects and then passes to one worker. */
final class RequestBatch {
    private static final int INITIAL_CAPACITY = 32;

    private record Submission(Principal principal, Request request, Consumer<Response> callback) {}

    private final ResponseOutbox.Destination destination;
    private final List<Submission> submissions = new ArrayList<>(INITIAL_CAPACITY);

    RequestBatch(ResponseOutbox.Destination destination) {
        this.destination = destination;
    }

    void addRequest(Principal principal, Request request, Consumer<Response> callback) {
        submissions.add(new Submission(principal, request, callback));
    }

    int getRequestCount() {
        return submissions.size();
    }

    /** Runs on the thread of {@code host}. */
    void submitRequests(ShardHost host) {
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
        var refusals = new ResponseBatch();
        submissions.forEach(submission -> refusals.addResponse(submission.callback(), refusal));
        destination.sendBatch(refusals);
    }
}
