package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.transfer.ListHolds;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class ListFloodTest extends GatewayTestBase {
    private static final int LINE_COUNT = 1_000;

    @Test
    void boundsTheOutstandingScansOfOneParticipantAndFinishesItsBatch() throws Exception {
        backend.deferredRequests = ListHolds.class::isInstance;
        String lines =
                "{'op':'list_holds','account':1,'limit':1}\n".repeat(LINE_COUNT) + "{'op':'get_account','id':1}\n";
        var response = client.sendAsync(
                buildRequest(FakeBackend.PAYER_TOKEN, "POST /v1/batch", lines).build(),
                HttpResponse.BodyHandlers.ofString());
        while (backend.requests.stream().noneMatch(GetAccount.class::isInstance)) {
            Thread.sleep(10);
        }
        int outstandingCount = backend.deferredResponses.size();

        backend.deferredRequests = _ -> false;
        backend.deferredResponses.forEach(Runnable::run);
        backend.deferredResponses.clear();

        assertThat(outstandingCount).isBetween(1, 256);
        assertThat(response.get().body().lines().filter(line -> line.contains("\"status\":200")))
                .hasSize(LINE_COUNT + 1);
    }
}
