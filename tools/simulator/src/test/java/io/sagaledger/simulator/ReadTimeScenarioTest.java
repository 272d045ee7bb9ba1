package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportedEntry;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.simulator.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Confirmed reads whose result depends on a time that the shard's log has not reached. */
class ReadTimeScenarioTest {
    private final Scenario scenario = new Scenario(1);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(0);

    private long getWallMillis() {
        return scenario.cluster.getScheduler().getWallMillis();
    }

    private void skipIdleTime(Duration duration) {
        scenario.runFor(5 * SECOND);
        scenario.cluster.getScheduler().skipWallTime(duration.toMillis());
        scenario.runFor(SECOND);
    }

    private List<AccountEntry> listEntries(List<Operation> reads) {
        return reads.stream()
                .flatMap(read -> scenario.awaitResponse(read) instanceof Response.ExportPage page
                        ? page.entries().stream().map(ExportedEntry::entry)
                        : ((Response.EntryPage) read.getResponse()).entries().reversed().stream())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hasEveryEntryInConsecutiveRangesThatAreReadAtTheirEnd(boolean exports) {
        List<Operation> reads = new ArrayList<>();
        long fromMillis = 0;
        for (int index = 1; index <= 200; index++) {
            scenario.submitRequest("s1n1", new Deposit(payer, "deposit-" + index, 1));
            scenario.runFor(5 * MILLISECOND);
            if (index % 10 == 0) {
                // The client's clock is ahead of the cluster's.
                var range = new TimeRange(fromMillis, getWallMillis() + 300);
                reads.add(scenario.submitRequest("s" + (1 + reads.size() % 5) + "n1", createRead(range, exports)));
                fromMillis = range.toMillis();
            }
        }
        List<AccountEntry> entries = listEntries(reads);
        scenario.runFor(2 * SECOND);

        Operation whole = scenario.submitRequest("s1n1", createRead(new TimeRange(0, fromMillis), exports));
        assertThat(entries).isEqualTo(listEntries(List.of(whole))).hasSizeGreaterThan(100);
    }

    private Request createRead(TimeRange range, boolean exports) {
        return exports
                ? new ExportHistory(0, ExportHistory.Content.ENTRIES, range, null, 0, 1_000, null, true)
                : new ListEntries(payer, 1_000, 0, true, range);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000})
    void answersPromptlyOnAnIdleShard(long leadMillis) {
        skipIdleTime(Duration.ofMinutes(1));

        Operation read =
                scenario.submitRequest("s4n1", createRead(new TimeRange(0, getWallMillis() + leadMillis), false));

        scenario.runUntil(read::isDone, SECOND);
        assertThat(listEntries(List.of(read))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s1n1", "s4n1"})
    void showsTheDailyUsageOfThePresentDayOnAnIdleShard(String node) {
        scenario.executeTransfer("s1n1", scenario.createTransfer(payer, payee, 30));
        var read = new GetAccount(payer, true);
        assertThat(((Response.Account) scenario.executeRequest(node, read)).dailyUsed())
                .isEqualTo(30);

        skipIdleTime(Duration.ofDays(1));

        assertThat(((Response.Account) scenario.executeRequest(node, read)).dailyUsed())
                .isZero();
    }

    @Test
    void findsNoExpiredKeyOnAnIdleShard() {
        CreateTransfer transfer = scenario.createTransfer(payer, payee, 30);
        Response.Transfer original = scenario.executeTransfer("s1n1", transfer);
        var lookup = new FindTransfer(payer, transfer.key(), true);
        skipIdleTime(Duration.ofHours(Retention.DEFAULT.keyHours()).minusMinutes(1));
        assertThat(scenario.executeTransfer("s4n1", lookup)).isEqualTo(original);

        skipIdleTime(Duration.ofMinutes(2));

        assertThat(scenario.awaitError(scenario.submitRequest("s4n1", lookup))).isEqualTo(ErrorCode.TRANSFER_NOT_FOUND);
    }
}
