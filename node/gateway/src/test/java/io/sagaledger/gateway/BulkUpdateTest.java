package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.netty.handler.codec.http.HttpMethod;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Checks the deadlines of the updates in a large batch (F640). */
class BulkUpdateTest extends GatewayTestBase {
    private static final String FREEZE_LINE = "{'op':'update_account','id':1,'status':'frozen'}\n";
    private static final String READ_LINE = "{'op':'get_account','id':1}\n";
    private static final int LINE_COUNT = 1_000;
    private static final int INITIAL_WINDOW_SIZE = 16;

    /** How long the test looks for an update that must not start. A slow host can only hide a violation. */
    private static final long OBSERVATION_MILLIS = 300;

    @Test
    void startsTheUpdatesOfALargeBatchAsEarlierOnesEnd() throws Exception {
        backend.deferredRequests = request -> request.getWorkClass().isWrite();
        CompletableFuture<HttpResponse<String>> response = client.sendAsync(
                buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", FREEZE_LINE.repeat(LINE_COUNT))
                        .build(),
                HttpResponse.BodyHandlers.ofString());

        Runnable firstResponse = backend.deferredResponses.take();
        Thread.sleep(OBSERVATION_MILLIS);
        assertThat(backend.fencedWrites.size()).isLessThanOrEqualTo(INITIAL_WINDOW_SIZE);

        firstResponse.run();
        for (int count = 1; count < LINE_COUNT; count++) {
            backend.deferredResponses.take().run();
        }
        assertThat(response.get().body().lines()).hasSize(LINE_COUNT).allMatch(line -> line.contains("\"status\":200"));
    }

    @Test
    @ExpectedToFail(value = "F640", withExceptions = MultipleFailuresError.class)
    void repeatsAnUpdateOfALargeBatchThatMissedItsDeadline() throws Exception {
        var expiredOnce = new AtomicBoolean();
        backend.override = request -> request.getWorkClass().isWrite() && !expiredOnce.getAndSet(true)
                ? new Response.Problem(
                        ErrorCode.NO_QUORUM, "The write was not logged within 4000 ms. The request had no effect.")
                : null;

        String body = client.send(
                        buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", FREEZE_LINE.repeat(LINE_COUNT))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .body();

        assertThat(expiredOnce).isTrue();
        assertThat(body.lines()).hasSize(LINE_COUNT);
        long failureCount =
                body.lines().filter(line -> !line.contains("\"status\":200")).count();
        assertAll(() -> assertThat(failureCount).isZero());
    }

    @Test
    void doesNotDelayTheLinesOfAStreamBehindItsUpdates() throws Exception {
        backend.deferredRequests = request -> request.getWorkClass().isWrite();
        DuplexClient stream = openStream(true, FakeBackend.PAYER_TOKEN, HttpMethod.POST, "/v1/batch");

        stream.writeJson(FREEZE_LINE.repeat(100) + READ_LINE);

        assertThat(stream.readLine().get("index").asInt()).isEqualTo(100);
    }
}
