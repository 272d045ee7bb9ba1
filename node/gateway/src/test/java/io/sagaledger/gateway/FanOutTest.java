package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.OPERATOR_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.audit.ListAuditLog;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.SearchKey;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FanOutTest extends GatewayTestBase {
    private static final int LINE_COUNT = 1_000;
    private static final int MAX_RUNNING_COUNT = 256;
    private static final String BATCH_READ = "'list_accounts','ids':'1,2,3'";

    /** Makes all connections share one queue. */
    private static final EventLoopGroup SINGLE_EVENT_LOOP =
            new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterAll
    static void stopSingleEventLoop() {
        SINGLE_EVENT_LOOP.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'list_accounts','ids':'1,2,3'|256|200",
                "'create_refund','key':'key','amount':1,'id':'1-7-0000000000001234'|768|404"
            })
    void boundsTheShardRequestsOfOneParticipantAndFinishesItsBatch(
            String fields, int maxRequestCount, int expectedStatus) throws Exception {
        backend.override = request -> request instanceof GetRefundOriginal ? Problems.TRANSFER_NOT_FOUND : null;
        backend.deferredRequests = request -> request instanceof GetAccounts || request instanceof FindRefundPayer;
        String lines = ("{'op':" + fields + "}\n").repeat(LINE_COUNT) + "{'op':'get_account','id':1}\n";
        CompletableFuture<HttpResponse<String>> response = client.sendAsync(
                buildRequest(PAYER_TOKEN, "POST /v1/batch", lines).build(), HttpResponse.BodyHandlers.ofString());
        while (backend.deferredResponses.isEmpty()
                || backend.requests.stream().noneMatch(GetAccount.class::isInstance)) {
            Thread.sleep(10);
        }
        // The confirmed read of the last refund's original can follow the last line.
        Thread.sleep(200);
        int outstandingCount = backend.deferredResponses.size();

        deliverResponsesUntilDone(response);
        assertThat(outstandingCount).isBetween(1, maxRequestCount);
        assertThat(response.join().body().lines().filter(line -> line.contains("\"status\":" + expectedStatus)))
                .hasSizeGreaterThanOrEqualTo(LINE_COUNT);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'get_positions'|1",
                "'get_usage'|1",
                "'get_accrued_fees','currency':'EUR'|1",
                "'search_key','key':'key'|3",
                "'list_audit_log'|4",
                "'book_settlement','name':'bank','key':'key','currency':'EUR','amount':-1|1"
            })
    void boundsEveryOperationOnSeveralShards(String fields, int requestsPerLine) throws Exception {
        backend.override = request -> switch (request) {
            case SearchKey _ -> new Response.KeyMatchPage(List.of(), 0);
            case ListAuditLog _ -> new Response.AuditRecords(List.of(), 0);
            case BookSettlement booking ->
                new Response.BookedSettlement(
                        booking.name(),
                        new Settlement(1, booking.key(), booking.currency(), booking.window(), booking.amount(), 1));
            default -> null;
        };
        int lineCount = MAX_RUNNING_COUNT + 1;
        CompletableFuture<HttpResponse<String>> batch = startBlockedBatch(fields, lineCount);
        waitForOperations(lineCount);
        int outstandingCount = backend.deferredResponses.size();

        deliverResponsesUntilDone(batch);
        assertThat(outstandingCount).isEqualTo(MAX_RUNNING_COUNT * requestsPerLine);
        assertThat(countSuccesses(batch)).isEqualTo(lineCount);
    }

    @Test
    void leavesTheMemoryOfTheCallerToOtherRequestsWhileABatchWaits() throws Exception {
        CompletableFuture<HttpResponse<String>> batch = startBlockedBatch("'get_positions'", LINE_COUNT);
        waitForOperations(MAX_RUNNING_COUNT + 1);
        Thread.sleep(200);
        int startedCount = gateway.getQueues().getQueue(Principal.OPERATOR).getOutstandingCount();

        deliverResponsesUntilDone(batch);
        assertThat(startedCount).isLessThan(MAX_RUNNING_COUNT + 250);
        assertThat(countSuccesses(batch)).isEqualTo(LINE_COUNT);
    }

    @Test
    void startsASingleReadBeforeTheWaitingLinesOfABatch() throws Exception {
        CompletableFuture<HttpResponse<String>> batch = startBlockedBatch(BATCH_READ, LINE_COUNT);
        waitForOperations(LINE_COUNT);
        CompletableFuture<HttpResponse<String>> single = sendSingleRead();
        waitForOperations(LINE_COUNT + 1);

        deliverResponsesUntilDone(batch);
        assertThat(single.join().statusCode()).isEqualTo(200);
        assertThat(countReadsBeforeTheSingleOne()).isLessThanOrEqualTo(MAX_RUNNING_COUNT + 1);
    }

    @Test
    void startsTheReadOfAnAdminBeforeTheWaitingRequestsOfAViewer() throws Exception {
        backend.confirmedSettings = FakeBackend.createSettings(2, Map.of())
                .withOperatorTokens(OperatorTokens.INITIAL.withToken(
                        10, new OperatorTokens.Token("name", OperatorRole.VIEWER, Tokens.hashToken("viewer"), false)));
        CompletableFuture<HttpResponse<String>> batch = startBlockedBatch(BATCH_READ, MAX_RUNNING_COUNT);
        waitForOperations(MAX_RUNNING_COUNT);
        int viewerCount = 20;
        for (int index = 0; index < viewerCount; index++) {
            var _ = client.sendAsync(
                    buildRequest("viewer", "GET /v1/accounts?ids=1,2,3", "").build(),
                    HttpResponse.BodyHandlers.discarding());
        }
        waitForOperations(MAX_RUNNING_COUNT + viewerCount);
        CompletableFuture<HttpResponse<String>> single = sendSingleRead();
        waitForOperations(MAX_RUNNING_COUNT + viewerCount + 1);

        deliverResponsesUntilDone(CompletableFuture.allOf(batch, single));

        assertThat(single.join().statusCode()).isEqualTo(200);
        assertThat(countReadsBeforeTheSingleOne()).isEqualTo(MAX_RUNNING_COUNT + 1);
    }

    private long countReadsBeforeTheSingleOne() {
        return backend.requests.stream()
                .filter(GetAccounts.class::isInstance)
                .takeWhile(request -> ((GetAccounts) request).accounts().length == 3)
                .count();
    }

    @Test
    void refusesASingleReadAfterItsTimeoutButNoLineOfAFile() throws Exception {
        CompletableFuture<HttpResponse<String>> batch = startBlockedBatch(BATCH_READ, LINE_COUNT);
        waitForOperations(LINE_COUNT);

        assertThat(sendSingleRead().get(30, TimeUnit.SECONDS).statusCode()).isEqualTo(429);
        deliverResponsesUntilDone(batch);
        assertThat(countSuccesses(batch)).isEqualTo(LINE_COUNT);
        assertThat(backend.requests).filteredOn(GetAccounts.class::isInstance).hasSize(LINE_COUNT);
    }

    private CompletableFuture<HttpResponse<String>> startBlockedBatch(String fields, int lineCount) throws IOException {
        restartGateway(GatewayLimits.DEFAULT, null, SINGLE_EVENT_LOOP);
        backend.deferredRequests = request -> request instanceof Request.CutQuery
                || request instanceof Request.ForShard
                || request instanceof BookSettlement;
        String lines = ("{'op':" + fields + "}\n").repeat(lineCount);
        return client.sendAsync(
                buildRequest(OPERATOR_TOKEN, "POST /v1/batch", lines).build(), HttpResponse.BodyHandlers.ofString());
    }

    private CompletableFuture<HttpResponse<String>> sendSingleRead() {
        return client.sendAsync(
                buildRequest(OPERATOR_TOKEN, "GET /v1/accounts?ids=1,2", "").build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** Returns once {@code operationCount} operations have submitted their requests or entered the queue. */
    private void waitForOperations(int operationCount) throws InterruptedException {
        while (gateway.getQueues().getQueue(Principal.OPERATOR).getOutstandingCount() < operationCount) {
            Thread.sleep(10);
        }
        SINGLE_EVENT_LOOP.submit(() -> {}).sync();
    }

    private void deliverResponsesUntilDone(CompletableFuture<?> response) throws InterruptedException {
        while (!response.isDone() || !backend.deferredResponses.isEmpty()) {
            Runnable deferred = backend.deferredResponses.poll(10, TimeUnit.MILLISECONDS);
            if (deferred != null) {
                deferred.run();
            }
        }
    }

    private static long countSuccesses(CompletableFuture<HttpResponse<String>> batch) {
        return batch.join()
                .body()
                .lines()
                .filter(line -> line.contains("\"status\":200"))
                .count();
    }

    @Test
    void chargesTheSearchForAnUnknownOriginalToItsCaller() throws Exception {
        backend.override = request -> request instanceof GetRefundOriginal ? Problems.TRANSFER_NOT_FOUND : null;

        assertThat(sendRequest(PAYEE_TOKEN, "POST " + TRANSFER_PATH + "/refunds", "{'amount':1}")
                        .status())
                .isEqualTo(404);
        assertThat(backend.submittedRows).hasSizeGreaterThan(1).allMatch(row -> row.getParticipantId() == 2);
    }
}
