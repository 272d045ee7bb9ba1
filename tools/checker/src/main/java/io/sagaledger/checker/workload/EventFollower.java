package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Transfer;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Reads one participant's event stream, resuming it at a random node each time. */
final class EventFollower {
    private final HttpApi api;
    private final RecordingClient client;
    private final Caller caller;
    private final Random random;
    private String cursor = "now";
    private List<Transfer> lastEvents = List.of();

    EventFollower(HttpApi api, RecordingClient client, Caller caller, Random random) {
        this.api = api;
        this.client = client;
        this.caller = caller;
        this.random = random;
    }

    /** Makes one attempt, and returns whether it reached the end of the stream. */
    boolean pollEvents() throws InterruptedException {
        Request request = Request.create(Operation.LIST_EVENTS)
                .withCaller(caller)
                .withQuery("cursor", cursor)
                .withQuery("follow", false);
        Result result = client.sendOnce(
                        caller == Caller.APPROVING_BANK ? request.withQuery("include", "holds") : request,
                        api.chooseNode(random))
                .result();
        lastEvents = result.transfers();
        if (!result.cursor().isEmpty()) {
            cursor = result.cursor();
        }
        return result.error().isEmpty();
    }

    /** Returns the transfer of the last poll that ended last. */
    Optional<Transfer> findNewestEvent() {
        return lastEvents.stream()
                .max(Comparator.comparingLong(
                        transfer -> transfer.steps().getLast().parseTimeMicros()));
    }

    void readToEnd() throws IOException, InterruptedException {
        long deadlineMicros = Micros.readClock() + RecordingClient.RETRY_TIMEOUT_MICROS;
        while (!pollEvents()) {
            if (Micros.readClock() > deadlineMicros) {
                throw new IOException("the event stream of caller=%s did not reach its end".formatted(caller));
            }
            Thread.sleep(RecordingClient.RETRY_DELAY);
        }
    }
}
