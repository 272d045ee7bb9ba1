package io.sagaledger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sagaledger.client.Account;
import io.sagaledger.client.EventPage;
import io.sagaledger.client.EventReader;
import io.sagaledger.client.EventSelection;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java client against real nodes. {@link ClientCommandsTest} covers its other operations. */
@Timeout(300)
class JavaClientTest {
    private static final int TRANSFER_COUNT = 2000;

    @Test
    void pagesThroughEventsAndReadsLocally() throws Exception {
        SharedCluster.getReadyCluster();
        try (SagaledgerClient client = SharedCluster.createClient()) {
            client.createAccount(new NewAccount(1030, "PLN", 0)).join();
            String cursor = client.listEvents("now", 1).join().cursor();
            List<String> expectedIds = Stream.of("first", "second", "third")
                    .map(key -> client.deposit(1030, key, 5).join().id())
                    .toList();

            List<Transfer> events = new ArrayList<>();
            for (EventPage page = client.listEvents(cursor, 1).join();
                    !page.transfers().isEmpty();
                    page = client.listEvents(page.cursor(), 1).join()) {
                events.addAll(page.transfers());
            }

            assertThat(events)
                    .filteredOn(event -> event.payee() == 1030)
                    .extracting(Transfer::id)
                    .isEqualTo(expectedIds);
            assertThat(client.withLocalReads().getAccount(1030).join().balance())
                    .isEqualTo(15);
            assertThat(client.withLocalReads().getAccounts(List.of(1030L)).join())
                    .hasSize(1);
        }
    }

    @Test
    void followsThePartitionsOfTheEventsFromATime() throws Exception {
        SharedCluster.getReadyCluster();
        try (SagaledgerClient client = SharedCluster.createClient()) {
            client.createAccount(new NewAccount(1031, "PLN", 0)).join();
            Transfer earlier = client.deposit(1031, "earlier", 5).join();
            // Two log entries can have the same time.
            await().until(() -> Instant.now()
                    .isAfter(Instant.parse(earlier.steps().getLast().time()).plusMillis(500)));
            Transfer first = client.deposit(1031, "first", 5).join();
            var selection = EventSelection.ALL.withFrom(
                    Instant.parse(first.steps().getLast().time()));

            List<Integer> partitions = IntStream.range(0, 3)
                    .filter(partition -> client.listEvents(null, 1_000, selection.withPartition(partition, 3))
                            .join()
                            .transfers()
                            .contains(first))
                    .boxed()
                    .toList();

            assertThat(partitions).hasSize(1);
            try (EventReader reader = client.openEventReader(null, selection.withPartition(partitions.getFirst(), 3))) {
                List<String> keys = new ArrayList<>();
                for (String key : List.of("second", "third")) {
                    client.deposit(1031, key, 5).join();
                    while (!keys.contains(key)) {
                        reader.readPage().transfers().stream()
                                .filter(event -> event.payee() == 1031)
                                .forEach(event -> keys.add(event.key()));
                    }
                }
                assertThat(keys).containsExactly("first", "second", "third");
            }
        }
    }

    @Test
    void freezesDuringAPauseOfThePreferredSiteWhichDoesNotUndoIt() throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        URI node = cluster.readClusterFile().getNodes().getFirst().url();
        String reopening =
                "PATCH /v1/accounts/1077 HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: 17\r\n\r\n{\"status\":\"open\"}"
                        .formatted(cluster.readClusterFile().getOperatorToken());
        try (SagaledgerClient client = SharedCluster.createClient();
                var socket = new Socket(node.getHost(), node.getPort())) {
            client.createAccount(new NewAccount(1077, "PLN", 0)).join();
            cluster.getFaults().injectFault("pause", List.of("s1"));
            socket.getOutputStream().write(reopening.getBytes(StandardCharsets.UTF_8));

            client.withUpdateKey("reopen")
                    .setAccountStatus(1077, Account.Status.OPEN)
                    .join();
            client.setAccountStatus(1077, Account.Status.FROZEN).join();
            // A node detects a pause of at least 1 s.
            Thread.sleep(1_000);
            SharedCluster.getReadyCluster();

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 503")
                    .contains("was paused");
            assertThat(client.withUpdateKey("reopen")
                            .setAccountStatus(1077, Account.Status.OPEN)
                            .join()
                            .status())
                    .isEqualTo(Account.Status.FROZEN);
        }
    }

    @Test
    void addressesParticipantWhoseNameIsARelativePath() throws Exception {
        SharedCluster.getReadyCluster();
        try (SagaledgerClient client = SharedCluster.createClient()) {
            assertThat(client.putParticipant("..", null).join().name()).isEqualTo("..");
            assertThat(client.createToken("..").join().token()).isNotEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"kill, 1000", "pause, 1010", "partition, 1020"})
    void appliesEachTransferOnceWhenThePreferredSiteFails(String fault, long payer) throws Exception {
        LocalCluster cluster = SharedCluster.getReadyCluster();
        long payee = payer + 1;
        try (SagaledgerClient client = SharedCluster.createClient()) {
            long openingBalance = 3L * TRANSFER_COUNT;
            client.createAccount(new NewAccount(payer, "PLN", openingBalance)).join();
            client.createAccount(new NewAccount(payee, "PLN", 0)).join();

            List<CompletableFuture<Transfer>> results = new ArrayList<>();
            for (int index = 0; index < TRANSFER_COUNT; index++) {
                NewTransfer transfer = new NewTransfer("key-" + index, payer, payee, 1);
                if (index == TRANSFER_COUNT / 2) {
                    client.startTransfer(transfer).join();
                    cluster.getFaults().injectFault(fault, List.of("s1"));
                }
                results.add(client.createTransfer(transfer));
            }

            assertThat(results).extracting(result -> result.join().state()).containsOnly(Transfer.State.COMPLETED);
            assertThat(client.getAccounts(List.of(payer, payee)).join())
                    .extracting(Account::balance)
                    .containsExactly(openingBalance - TRANSFER_COUNT, (long) TRANSFER_COUNT);
        }
    }
}
