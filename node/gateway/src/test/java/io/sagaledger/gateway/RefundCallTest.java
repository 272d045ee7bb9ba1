package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RefundCallTest extends GatewayTestBase {
    private static final String ROUTE = "POST " + TRANSFER_PATH + "/refunds";
    private static final Response OVERLOADED = new Response.Problem(ErrorCode.OVERLOADED, "outdated");

    @ParameterizedTest
    @EnumSource(names = {"ACCOUNT_NOT_FOUND", "INVALID_STATE", "OVERLOADED"})
    void endsWithNoProblemOfAStaleReplica(ErrorCode code) throws Exception {
        for (Class<?> readType : new Class<?>[] {GetRefundOriginal.class, GetRefundTotal.class}) {
            backend.override = request ->
                    readType.isInstance(request) && !request.confirmed() ? new Response.Problem(code, "stale") : null;

            assertThat(sendRequest(PAYEE_TOKEN, ROUTE, "{'amount':1}").status()).isEqualTo(200);
        }
    }

    @Test
    void confirmsATotalThatTheShardRefusesAsOutdated() throws Exception {
        backend.override = request -> switch (request) {
            case GetRefundTotal read -> new Response.RefundTotal(2, 0, read.confirmed() ? 2 : 1);
            case CreateRefund refund when refund.storedTotal().version() < 2 -> OVERLOADED;
            default -> null;
        };

        assertThat(sendRequest(PAYEE_TOKEN, ROUTE, "{'amount':1}").status()).isEqualTo(200);
    }

    @Test
    void rereadsTheGenerationWhileABatchLineWaitsForAReconciliation() throws Exception {
        var generation = new AtomicLong();
        backend.override = request -> switch (request) {
            case GetRefundOriginal _ ->
                new Response.RefundOriginal(FakeBackend.createCompletedTransfer("key"), generation.incrementAndGet());
            case GetRefundTotal read when read.reconciledGeneration() < 5 -> OVERLOADED;
            default -> null;
        };
        String line =
                "{'op':'create_refund','key':'key','amount':1,'id':'" + FakeBackend.TRANSFER_ID.toApiString() + "'}";

        String result = sendUnchecked(
                        buildRequest(PAYEE_TOKEN, "POST /v1/batch", line).timeout(Duration.ofSeconds(10)))
                .body();

        assertThat(MAPPER.readTree(result).get("status").asInt()).isEqualTo(200);
    }
}
