package io.sagaledger.gateway;

import static io.sagaledger.gateway.FakeBackend.PAYEE_TOKEN;
import static io.sagaledger.gateway.FakeBackend.PAYER_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardRefusalTest extends GatewayTestBase {
    private static final String ROUTE = "POST /v1/transfers";
    private static final int HEAVY_PARTICIPANT_ID = 3;
    private static final int HEAVY_OPERATION_COUNT = 10;

    private final AtomicInteger attemptCount = new AtomicInteger();

    @BeforeEach
    void rankParticipants() {
        for (int count = 0; count < HEAVY_OPERATION_COUNT; count++) {
            gateway.getQueues().getQueue(HEAVY_PARTICIPANT_ID).acquireOperation(System.nanoTime(), true);
        }
    }

    @Test
    void repeatsATransferOfALighterParticipant() throws Exception {
        refuseWrites(3, Problems.SHARD_OVERLOADED);

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(200);
        assertThat(attemptCount).hasValue(4);
    }

    @Test
    void repeatsARefundOfALighterParticipant() throws Exception {
        refuseWrites(3, Backend.OVERLOADED);

        assertThat(sendRequest(PAYEE_TOKEN, "POST " + TRANSFER_PATH + "/refunds", "{'amount':1}")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void refusesTheHeaviestParticipantAtOnce() throws Exception {
        gateway.getQueues().getQueue(HEAVY_PARTICIPANT_ID).releaseOperations(HEAVY_OPERATION_COUNT);
        refuseWrites(3, Problems.SHARD_OVERLOADED);

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(429);
        assertThat(attemptCount).hasValue(1);
    }

    @Test
    void doesNotRepeatARefusalForTheParticipantsOwnBacklog() throws Exception {
        refuseWrites(3, new Response.Problem(ErrorCode.OVERLOADED, "The approval endpoint has a backlog."));

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(429);
        assertThat(attemptCount).hasValue(1);
    }

    @Test
    void boundsTheAttemptsWhileTheShardKeepsRefusing() throws Exception {
        refuseWrites(Integer.MAX_VALUE, Problems.SHARD_OVERLOADED);

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(429);
        assertThat(attemptCount).hasValueBetween(2, 26);
    }

    @Test
    void doesNotRepeatARefusalForTheParticipantsOwnQueue() throws Exception {
        refuseWrites(3, Problems.QUEUE_FULL);

        assertThat(sendRequest(PAYER_TOKEN, ROUTE, TRANSFER_BODY).status()).isEqualTo(429);
        assertThat(attemptCount).hasValue(1);
    }

    private void refuseWrites(int refusalCount, Response.Problem refusal) {
        backend.override = request ->
                request.getWorkClass().isWrite() && attemptCount.incrementAndGet() <= refusalCount ? refusal : null;
    }
}
