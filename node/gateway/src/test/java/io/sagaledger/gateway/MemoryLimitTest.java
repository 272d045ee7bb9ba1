package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.EventExecutor;
import io.sagaledger.memory.MemoryBudget;
import io.sagaledger.model.operation.transfer.ListEvents;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what waits, what is refused and what passes when a budget of 8 MiB is exhausted. */
class MemoryLimitTest extends GatewayTestBase {
    private static final long CAPACITY_BYTES = 8 << 20;
    private static final int PAYER_PARTICIPANT_ID = 1;
    private static final String PAGE_LINE = "{'op':'list_entries','id':1,'limit':1000}\n";
    private static final String ACCOUNT_LINE = "{'op':'get_account','id':1}\n";
    /** How long a test looks for a request that must not start. A slow host can only hide a violation. */
    private static final long OBSERVATION_MILLIS = 300;

    @BeforeEach
    void useSmallBudget() throws IOException {
        memoryBudget = new MemoryBudget(CAPACITY_BYTES);
        restartGateway(GatewayLimits.DEFAULT, null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsOnlyTheLinesWhoseResultsFit(boolean http2) throws Exception {
        int lineCount = 3_000;
        backend.deferredRequests = _ -> true;
        DuplexClient batch = openStream(http2, FakeBackend.PAYER_TOKEN, HttpMethod.POST, "/v1/batch");
        batch.writeJson(PAGE_LINE.repeat(lineCount).strip());
        batch.endRequest();
        Runnable firstResponse = backend.deferredResponses.take();
        Thread.sleep(OBSERVATION_MILLIS);
        assertThat(backend.requests).hasSizeLessThanOrEqualTo(5);

        backend.deferredRequests = _ -> false;
        firstResponse.run();
        for (Runnable response; (response = backend.deferredResponses.poll()) != null; ) {
            response.run();
        }

        assertThat(batch.countRemainingLines("entries")).isEqualTo(lineCount);
    }

    @Test
    void refusesOnlyTheParticipantWhoseShareIsFull() throws Exception {
        MemoryBudget.Reservation otherWork = memoryBudget.createReservation(PAYER_PARTICIPANT_ID);
        otherWork.forceReserve(CAPACITY_BYTES / 2);

        Reply refusal = sendRequest(FakeBackend.PAYER_TOKEN, "POST /v1/transfers", TRANSFER_BODY);

        assertThat(refusal.getText("code")).isEqualTo("overloaded");
        assertThat(refusal.getText("detail")).contains("memory");
        assertThat(backend.requests).isEmpty();
        assertThat(sendRequest(FakeBackend.PAYEE_TOKEN, "GET /v1/accounts/2", "")
                        .status())
                .isEqualTo(200);
        assertThat(sendRequest(null, "GET /healthz", "").status()).isEqualTo(200);
        otherWork.releaseBytes(CAPACITY_BYTES / 2);
    }

    @Test
    void delaysABatchUntilItsBodyFits() throws Exception {
        MemoryBudget.Reservation otherWork = memoryBudget.createReservation(PAYER_PARTICIPANT_ID);
        otherWork.forceReserve(3 << 20);
        backend.deferredRequests = _ -> true;
        var response = client.sendAsync(
                buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", PAGE_LINE + " ".repeat(500_000))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(backend.deferredResponses.poll(OBSERVATION_MILLIS, TimeUnit.MILLISECONDS))
                .isNull();

        otherWork.releaseBytes(3 << 20);
        backend.deferredResponses.take().run();

        assertThat(response.get().body()).contains("entries");
    }

    @Test
    void releasesTheBodyOfASmallBatchWhoseLinesHaveStarted() throws Exception {
        backend.deferredRequests = _ -> true;
        var response = client.sendAsync(
                buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", ACCOUNT_LINE + " ".repeat(15_000))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        Runnable backendResponse = backend.deferredResponses.take();
        long waitingBytes = getSettledReservedBytes();

        backendResponse.run();

        assertThat(response.get().body()).contains("balance");
        // The connection's buffers remain. Those of this batch took 70 kB.
        assertThat(waitingBytes - getSettledReservedBytes()).isLessThan(8_000);
    }

    private long getSettledReservedBytes() throws InterruptedException {
        for (EventExecutor eventLoop : eventLoops) {
            eventLoop.submit(() -> {}).sync();
        }
        return memoryBudget.getReservedBytes(PAYER_PARTICIPANT_ID);
    }

    @Test
    void delaysEventPagesUntilTheyFit() throws Exception {
        backend.events.forEach(history -> history.add(FakeBackend.createCompletedTransfer("key")));
        MemoryBudget.Reservation otherWork = memoryBudget.createReservation(PAYER_PARTICIPANT_ID);
        otherWork.forceReserve(4_020 << 10);
        DuplexClient events = openStream(false, FakeBackend.PAYER_TOKEN, HttpMethod.GET, "/v1/events?follow=false");
        assertThat(events.readLine().has("cursor")).isTrue();
        assertThat(backend.requests).noneMatch(request -> request instanceof ListEvents list && list.limit() > 1);

        otherWork.releaseBytes(4_020 << 10);

        assertThat(events.countRemainingLines("completed")).isEqualTo(FakeBackend.SHARD_COUNT);
    }
}
