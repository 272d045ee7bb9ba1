package io.sagaledger.gateway.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.netty.channel.embedded.EmbeddedChannel;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.replica.machine.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class RetryingSubmitterTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Consumer<Response>> attempts = new ArrayList<>();
    private boolean isBatchClosed;

    @Test
    @ExpectedToFail(value = "F701", withExceptions = MultipleFailuresError.class)
    void startsNoScheduledRepetitionAfterItsBatchHasClosed() {
        var submitter = new RetryingSubmitter(
                (_, _, callback) -> attempts.add(callback), channel.eventLoop(), () -> isBatchClosed);
        channel.freezeTime();
        submitter.submitRequest(
                Principal.OPERATOR, new CreateTransfer(1, "key", 2, 5, 1_000, null, false, true), _ -> {});
        attempts.getFirst().accept(Problems.SHARD_OVERLOADED);
        assertThat(submitter.hasWaitingRequests()).isTrue();

        isBatchClosed = true;
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();

        assertThat(submitter.hasWaitingRequests()).isFalse();
        assertAll(() -> assertThat(attempts).hasSize(1));
    }
}
