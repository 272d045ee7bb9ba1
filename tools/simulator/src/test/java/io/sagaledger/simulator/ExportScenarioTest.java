package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.ExportCursor;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.simulator.fault.ArchiveOutages;
import io.sagaledger.simulator.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExportScenarioTest {
    private final Scenario scenario = new Scenario(1);
    private final long payer = scenario.createAccount(0);
    private final long payee = scenario.createAccount(1);

    @Test
    void readsRangesAcrossTheArchiveAtEverySite() {
        ArchiveOutages.enableArchive(scenario.cluster, scenario.client);
        for (int round = 0; round < 3; round++) {
            scenario.client.executeAll(
                    scenario.getNode("s1n1"),
                    Stream.generate(() -> scenario.createTransfer(payer, payee, 1))
                            .limit(250)
                            .toList(),
                    Response.Transfer.class);
            scenario.runFor(15 * SECOND);
        }
        List<AccountEntry> all = exportEntries(TimeRange.ALL);
        assertThat(all)
                .extracting(AccountEntry::sequence)
                .isEqualTo(LongStream.rangeClosed(1, 1_501).boxed().toList());

        for (int index = 0; index < all.size() - 300; index += 200) {
            var range = new TimeRange(
                    all.get(index).timeMillis(), all.get(index + 300).timeMillis() + 1);
            List<AccountEntry> expected = all.stream()
                    .filter(entry -> entry.timeMillis() >= range.fromMillis() && entry.timeMillis() < range.toMillis())
                    .toList();
            assertThat(exportEntries(range)).isEqualTo(expected);
            assertThat(executeRead(index, new ListEntries(payer, 1_000, 0, true, range)))
                    .isEqualTo(new Response.EntryPage(expected.reversed(), 0, false));
        }

        scenario.cluster.getArchive().setOutage(() -> true);
        assertThat(scenario.awaitError(scenario.submitRequest("s5n1", createRequest(TimeRange.ALL, null))))
                .isEqualTo(ErrorCode.ARCHIVE_UNAVAILABLE);
    }

    @Test
    void answersPagesThatWereQueuedWhenTheReplicaInstalledASnapshot() {
        scenario.runFor(SECOND);
        var process = scenario.getNode("s5n1").findProcess();
        process.getReadThreads().suspendTasks();
        List<Operation> reads = Stream.generate(
                        () -> scenario.submitRequest("s5n1", createRequest(TimeRange.ALL, null)))
                .limit(2)
                .toList();
        scenario.runFor(SECOND);
        Runnable reconnect = scenario.isolateNodes("s5n1");
        long newAccount = scenario.createAccount(0);
        for (int round = 0; round < 5; round++) {
            scenario.client.executeAll(
                    scenario.getNode("s1n1"),
                    Stream.generate(() -> scenario.createTransfer(newAccount, payee, 1))
                            .limit(100)
                            .toList(),
                    Response.Transfer.class);
        }
        long appliedIndex = scenario.getNode("s1n1").findProcess().getAppliedIndex(0);
        reconnect.run();
        scenario.runUntil(() -> process.getAppliedIndex(0) >= appliedIndex, Scenario.TIMEOUT_NANOS);

        process.getReadThreads().resumeTasks();

        scenario.runUntil(() -> reads.stream().allMatch(Operation::isDone), Scenario.TIMEOUT_NANOS);
        scenario.runFor(SECOND);
        assertThat(process.isAlive()).isTrue();
        assertThat(executeRead(4, createRequest(TimeRange.ALL, null))).isInstanceOf(Response.ExportPage.class);
    }

    private List<AccountEntry> exportEntries(TimeRange range) {
        List<AccountEntry> entries = new ArrayList<>();
        ExportCursor cursor = null;
        do {
            var page = (Response.ExportPage) executeRead(entries.size(), createRequest(range, cursor));
            assertThat(page.truncated()).isFalse();
            page.entries().forEach(row -> entries.add(row.entry()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return entries;
    }

    private static ExportHistory createRequest(TimeRange range, ExportCursor cursor) {
        return new ExportHistory(0, ExportHistory.Content.ENTRIES, range, null, 0, 101, cursor, true);
    }

    private Response executeRead(int siteSelector, Request read) {
        return scenario.awaitResponse(scenario.submitRequest("s" + (1 + siteSelector % 5) + "n1", read));
    }
}
