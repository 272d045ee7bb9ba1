package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.simulator.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** These scenarios omit the history check, which needs every transfer to be retained. */
class RetentionScenarioTest {
    private static final long RETENTION_MILLIS =
            Duration.ofHours(Retention.DEFAULT.keyHours()).toMillis();
    private static final long MARGIN_MILLIS = Duration.ofMinutes(5).toMillis();
    /** Exceeds the interval after which a nearly idle replica writes a checkpoint. */
    private static final long CHECKPOINT_TIMEOUT_NANOS = 30 * SECOND;

    private final Scenario scenario = new Scenario(1);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(1);
    private final CreateTransfer transfer = scenario.createTransfer(payer, payee, 30);
    private final Response.Transfer original = scenario.executeTransfer("s1n1", transfer);

    @BeforeEach
    void fillHistorySegment() {
        scenario.executeRequest("s1n1", new PutRetention(0, 0, Patch.of(Retention.DEFAULT.keyHours())));
        List<CreateTransfer> transfers = Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                .limit(200)
                .toList();
        scenario.client.executeAll(scenario.getNode("s1n1"), transfers, Response.Transfer.class);
        scenario.runFor(CHECKPOINT_TIMEOUT_NANOS);
    }

    @Test
    void returnsOriginalJustBeforeRetentionEnds() {
        checkpointFollowersAfter(RETENTION_MILLIS - MARGIN_MILLIS);

        assertThat(scenario.executeTransfer("s5n1", transfer)).isEqualTo(original);
    }

    @Test
    void reusesExpiredKeyOnceAndWithoutDelayBeforeOwnerDeletesIt() {
        checkpointFollowersAfter(RETENTION_MILLIS + MARGIN_MILLIS);

        Operation reuse = scenario.submitRequest("s5n1", transfer);
        scenario.runUntil(reuse::isDone, SECOND);

        assertThat(((Response.Transfer) reuse.getResponse()).id()).isNotEqualTo(original.id());
        assertThat(scenario.executeTransfer("s1n1", transfer)).isEqualTo(reuse.getResponse());
        assertThat(scenario.executeTransfer("s5n1", transfer)).isEqualTo(reuse.getResponse());
    }

    @Test
    void keepsTheTotalsOfAWindowAsLongAsItsHistory() {
        scenario.executeRequest("s1n1", new CloseWindow(1));
        var read = new GetWindowTotals(0, 1, Response.Positions.ALL_PARTICIPANTS);
        var totals = (Response.WindowTotals) scenario.executeRequest("s5n1", read);
        assertThat(totals.rows().values()).isNotEmpty();
        fillHistorySegment();

        checkpointFollowersAfter(RETENTION_MILLIS - MARGIN_MILLIS);
        assertThat(scenario.executeRequest("s5n1", read)).isEqualTo(totals);

        checkpointFollowersAfter(2 * MARGIN_MILLIS);
        assertThat(scenario.executeRequest("s5n1", read)).isEqualTo(new Response.WindowTotals(null));
        var export = new ExportHistory(0, ExportHistory.Content.TRANSFERS, TimeRange.ALL, null, 0, 1, 10, null, true);
        assertThat(((Response.ExportPage) scenario.executeRequest("s5n1", export)).truncated())
                .isTrue();
    }

    /** Lets every replica of the payer's shard except its owner delete the history that has expired after {@code elapsedMillis}. */
    private void checkpointFollowersAfter(long elapsedMillis) {
        scenario.getNode("s1n1").findProcess().getWriteThreads().suspendTasks();
        scenario.cluster.getScheduler().skipWallTime(elapsedMillis);
        scenario.runFor(5 * SECOND);
        scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 1));
        scenario.runFor(CHECKPOINT_TIMEOUT_NANOS);
        assertThat(scenario.cluster.getLastLeader(0)).isEqualTo(scenario.getNode("s1n1"));
    }
}
