package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Problems;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.replica.machine.Principal;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FanOutTest extends GatewayTestBase {
    private static final int LINE_COUNT = 1_000;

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

        while (!response.isDone()) {
            Runnable deferred = backend.deferredResponses.poll(10, TimeUnit.MILLISECONDS);
            if (deferred != null) {
                deferred.run();
            }
        }
        assertThat(outstandingCount).isBetween(1, maxRequestCount);
        assertThat(response.join().body().lines().filter(line -> line.contains("\"status\":" + expectedStatus)))
                .hasSizeGreaterThanOrEqualTo(LINE_COUNT);
    }

    @Test
    void chargesTheSearchForAnUnknownOriginalToItsCaller() throws Exception {
        backend.override = request -> request instanceof GetRefundOriginal ? Problems.TRANSFER_NOT_FOUND : null;

        assertThat(sendRequest(PAYEE_TOKEN, "POST " + TRANSFER_PATH + "/refunds", "{'amount':1}")
                        .status())
                .isEqualTo(404);
        assertThat(gateway.getQueues().getQueue(Principal.OPERATOR).takeUsedCost())
                .isZero();
    }
}
