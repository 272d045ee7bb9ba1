package io.sagaledger.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventFollowerTest {
    @ParameterizedTest
    @CsvSource({"delivered, 0", "omitted, 1"})
    void reportsTerminalTransferThatStreamOmitted(String transferId, int expectedViolationCount) throws IOException {
        var violationLog = new ViolationLog();
        var follower = new EventFollower(null, null, violationLog);
        String events = "{\"transfer\":{\"id\":\"delivered\",\"state\":\"completed\"}}\n{\"cursor\":\"c\"}\n";
        follower.readEvents(new ByteArrayInputStream(events.getBytes(StandardCharsets.UTF_8)));
        var lookup = new Result();
        lookup.transferId = transferId;
        lookup.state = SagaState.COMPLETED;

        follower.checkDelivered(new ExpectedSaga(null, Outcome.fromResult(lookup), 1, 0, null), lookup);

        assertThat(violationLog.getViolationCount()).isEqualTo(expectedViolationCount);
    }
}
