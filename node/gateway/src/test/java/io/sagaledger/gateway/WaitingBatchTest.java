package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.operation.account.ListEntries;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the small batches of a participant whose running work fills its share of the memory. */
class WaitingBatchTest extends GatewayTestBase {
    private static final long CAPACITY_BYTES = 256 << 20;
    private static final int PAYER_PARTICIPANT_ID = 1;
    private static final String ACCOUNT_LINE = "{'op':'get_account','id':1}\n";
    private static final String DECISION_LINE =
            "{'op':'void_transfer','id':'%s'}\n".formatted(FakeBackend.TRANSFER_ID.toApiString());

    /** How long a test looks for a request that must not end. A slow host can only hide a violation. */
    private static final long OBSERVATION_MILLIS = 300;

    @BeforeEach
    void useFixedBudget() throws IOException {
        memoryBudget = new MemoryBudget(CAPACITY_BYTES);
        restartGateway(GatewayLimits.DEFAULT, null);
    }

    @Test
    void keepsHundredsOfWaitingSmallBatchesAndRunsADecisionBeforeThem() throws Exception {
        Runnable release = fillShare();
        List<CompletableFuture<HttpResponse<String>>> responses =
                Stream.generate(() -> sendBatch(ACCOUNT_LINE)).limit(200).toList();
        Thread.sleep(OBSERVATION_MILLIS);
        assertThat(responses).noneMatch(CompletableFuture::isDone);

        assertThat(sendBatch(DECISION_LINE).get().body()).contains("\"status\":200");
        release.run();

        assertThat(responses).allMatch(response -> response.join().body().contains("balance"));
    }

    @Test
    void refusesNewWorkOnceWaitingBatchesFillTheShareAndThenRunsThose() throws Exception {
        Runnable release = fillShare();
        List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
        while (responses.stream().noneMatch(CompletableFuture::isDone)) {
            responses.add(sendBatch(ACCOUNT_LINE + " ".repeat(2_000)));
            Thread.sleep(5);
        }

        assertThat(sendBatch(DECISION_LINE).get().body()).contains("\"status\":200");
        release.run();

        Map<Boolean, List<String>> bodiesByRefusal = responses.stream()
                .map(CompletableFuture::join)
                .collect(Collectors.partitioningBy(
                        response -> response.statusCode() == 429,
                        Collectors.mapping(HttpResponse::body, Collectors.toList())));
        assertThat(bodiesByRefusal.get(true)).isNotEmpty().allMatch(body -> body.contains("memory"));
        assertThat(bodiesByRefusal.get(false)).hasSizeGreaterThan(64).allMatch(body -> body.contains("balance"));
    }

    /** Starts a read, and leaves the payer no room for further new work. Returns what ends both. */
    private Runnable fillShare() throws InterruptedException {
        backend.deferredRequests = request -> request instanceof ListEntries;
        var _ = sendBatch("{'op':'list_entries','id':1,'limit':1}\n");
        Runnable response = backend.deferredResponses.take();
        MemoryBudget.Reservation otherWork = memoryBudget.createReservation(PAYER_PARTICIPANT_ID);
        otherWork.forceReserve(CAPACITY_BYTES * 45 / 100);
        return () -> {
            otherWork.releaseAllBytes();
            response.run();
        };
    }

    private CompletableFuture<HttpResponse<String>> sendBatch(String lines) {
        return client.sendAsync(
                buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", lines).build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
