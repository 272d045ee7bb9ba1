package io.sagaledger.engine;

import static io.sagaledger.engine.TestCluster.PAYEE;
import static io.sagaledger.engine.TestCluster.SHARDING;
import static io.sagaledger.engine.TestCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Log time is ahead of the banks' clocks, as it is after three fast clocks were corrected. */
class LogLeadDeadlineTest {
    @Test
    @ExpectedToFail(value = "F923", withExceptions = MultipleFailuresError.class)
    void acceptsAPaymentBeforeItsDeadlineInWallTime() {
        var fixture = new RecoveryFixture();
        TestCluster cluster = fixture.cluster;
        for (int shard = 0; shard < SHARDING.getGroupCount(); shard++) {
            cluster.addLead(shard, Duration.ofHours(1).toMillis());
        }
        CreateTransfer request = createRequest("key", PAYEE, RecoveryFixture.AMOUNT, false)
                .withDeadline(cluster.getTimeMillis() + 20_000);

        Response response = new TestWorker(cluster, fixture.sender, request).awaitResponse();

        assertAll(() -> assertThat(response).isInstanceOf(Response.Transfer.class));
    }
}
