package io.sagaledger.bench.check;

import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.WorkerPool;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Checks that holds still expire, which a workload whose holds are all decided cannot show. It times them with this host's clock,
 * because the step times of a cluster whose log time stands still look correct.
 */
public final class ExpiryProbe {
    public static final long HOLD_AMOUNT = 1;

    /** Reaches each of 60 shards with a probability of 99.98%. */
    private static final int MAX_HOLD_COUNT = 512;

    private static final long HOLD_TIMEOUT_MILLIS = 500;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final WorkerPool workers;
    private final DeadlineChecker deadlines;
    private final Map<GetTransfer, Long> deadlineMillisByOpenHold = new ConcurrentHashMap<>();

    public ExpiryProbe(WorkerPool workers, DeadlineChecker deadlines) {
        this.workers = workers;
        this.deadlines = deadlines;
    }

    /** Opens short holds for the first of {@code accounts}, and waits until each is released or overdue. */
    public void checkExpiry(AccountRange accounts) throws IOException, InterruptedException {
        List<CreateSaga> holds = LongStream.range(accounts.firstId() + 1, accounts.firstId() + accounts.count())
                .limit(MAX_HOLD_COUNT)
                .mapToObj(payer -> new CreateSaga(
                        SagaMode.HOLD,
                        UUID.randomUUID().toString(),
                        payer,
                        accounts.firstId(),
                        HOLD_AMOUNT,
                        HOLD_TIMEOUT_MILLIS))
                .toList();
        sendRequests(holds, this::recordCreation);
        while (!deadlineMillisByOpenHold.isEmpty()) {
            Thread.sleep(POLL_INTERVAL);
            long requestMillis = System.currentTimeMillis();
            sendRequests(
                    List.copyOf(deadlineMillisByOpenHold.keySet()),
                    (lookup, result) -> recordLookup(lookup, result, requestMillis));
        }
    }

    private void recordCreation(CreateSaga hold, Result result) {
        if (result.status == Result.OK) {
            deadlineMillisByOpenHold.put(
                    new GetTransfer(hold.payer(), hold.key()), System.currentTimeMillis() + HOLD_TIMEOUT_MILLIS);
        } else {
            deadlines.violationLog().addViolation("request=%s: expected status=200, got %s".formatted(hold, result));
        }
    }

    private void recordLookup(GetTransfer lookup, Result result, long requestMillis) {
        long deadlineMillis = Objects.requireNonNull(deadlineMillisByOpenHold.get(lookup));
        if (result.state.isTerminal()
                || !deadlines.checkInterval("P4", "its deadline", deadlineMillis, requestMillis, result)) {
            deadlineMillisByOpenHold.remove(lookup);
        }
    }

    private <R extends ApiRequest> void sendRequests(List<R> requests, BiConsumer<R, Result> resultConsumer)
            throws IOException {
        workers.runBulkJobs(workerIndex -> (itemIndex, job) -> {
            long index = itemIndex * workers.getWorkerCount() + workerIndex;
            if (index < requests.size()) {
                R request = requests.get((int) index);
                job.submitRequest(request, result -> resultConsumer.accept(request, result));
            }
            return index < requests.size();
        });
    }
}
