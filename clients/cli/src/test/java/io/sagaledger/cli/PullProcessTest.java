package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.EndpointChanges;
import io.sagaledger.client.Message;
import io.sagaledger.client.MessageConsumer;
import io.sagaledger.client.MessageHandler;
import io.sagaledger.client.NewAccount;
import io.sagaledger.client.NewTransfer;
import io.sagaledger.client.Participant;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.LocalCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bank that pulls its credits' messages from real nodes. It declines the amount 13. */
@Timeout(120)
class PullProcessTest implements MessageHandler {
    private static final AtomicLong NEXT_PAYER = new AtomicLong(41_000);
    private static final long DECLINED_AMOUNT = 13;
    private static final int SITE_COUNT = 5;

    private final long payer = NEXT_PAYER.addAndGet(2);
    private final long payee = payer + 1;
    private final String name = "pulling-" + payee;
    private final BlockingQueue<Message> requests = new LinkedBlockingQueue<>();
    private final Map<String, CompletableFuture<Message>> noticesById = new ConcurrentHashMap<>();
    private final HttpClient http = HttpClient.newHttpClient();
    private volatile CountDownLatch verdictsAllowed = new CountDownLatch(0);
    private LocalCluster cluster;
    private List<URI> urls;
    private Participant.Token token;
    private SagaledgerClient operator;
    private SagaledgerClient bank;

    @BeforeEach
    void createBank() throws Exception {
        cluster = SharedCluster.getReadyCluster();
        urls = cluster.readClusterFile().createClientConfig().nodes();
        operator = SharedCluster.createClient();
        operator.putEndpoints(
                        name,
                        EndpointChanges.NONE
                                .withDelivery(Participant.Delivery.PULL)
                                .withApprovesCredits(true))
                .join();
        token = operator.createToken(name).join();
        bank = new SagaledgerClient(new ClientConfig(urls, token.token()));
        operator.createAccount(new NewAccount(payer, "MDL", 1_000_000)).join();
        bank.createAccount(new NewAccount(payee, "MDL", 0)).join();
    }

    @AfterEach
    void closeClients() {
        http.shutdownNow();
        bank.close();
        operator.close();
    }

    @Override
    public Verdict decideRequest(Message request) throws InterruptedException {
        requests.add(request);
        verdictsAllowed.await();
        return request.amount() == DECLINED_AMOUNT ? Verdict.createDecline("AC04") : Verdict.APPROVED;
    }

    @Override
    public void recordOutcome(Message notice) {
        getNotice(notice.transferId()).complete(notice);
    }

    @Test
    void asksTheBankAndTellsItEachOutcomeUntilItsTokenIsRevoked() throws Exception {
        MessageConsumer consumer = openConsumer();

        Transfer completed = sendPayment("approved", 500).join();
        Transfer declined = sendPayment("declined", DECLINED_AMOUNT).join();

        assertThat(completed.state()).isEqualTo(Transfer.State.COMPLETED);
        assertThat(getNotice(completed.id()).get())
                .extracting(Message::type, Message::amount, Message::payeeParticipant)
                .containsExactly(Message.Type.CREDITED, 500L, name);
        assertThat(getNotice(declined.id()).get())
                .extracting(Message::type, Message::reason, Message::reasonCode)
                .containsExactly(Message.Type.CANCEL, "payee_declined", "AC04");

        operator.revokeToken(name, token.id()).join();
        assertThatThrownBy(consumer::awaitTermination).hasMessageStartingWith("unauthorized");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "partition"})
    void completesWaitingAndNewPaymentsWhenASiteFailsWithItsOwnersAndItsStream(String fault) throws Exception {
        openConsumer();
        String ownerSite = sendPayment("first", 1).join().steps().getFirst().site();
        requests.take();
        verdictsAllowed = new CountDownLatch(1);
        List<CompletableFuture<Transfer>> results = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            if (index == 100) {
                requests.take();
                cluster.getFaults().injectFault(fault, List.of(ownerSite));
                verdictsAllowed.countDown();
            }
            results.add(sendPayment("key-" + index, 1));
        }

        assertThat(results).extracting(result -> result.join().state()).containsOnly(Transfer.State.COMPLETED);
        assertThat(results)
                .extracting(result -> getNotice(result.join().id()).get().type())
                .containsOnly(Message.Type.CREDITED);
        assertThat(bank.getAccount(payee).join().balance()).isEqualTo(201);
    }

    @Test
    void endsNewPaymentsAtOnceWhileTheBankIsSignedOff() throws Exception {
        openConsumer();
        verdictsAllowed = new CountDownLatch(1);
        CompletableFuture<Transfer> waiting = sendPayment("waiting", 1);
        requests.take();

        bank.setAvailability(name, false).join();
        assertThat(sendPayment("refused", 1).join().reasonCode()).isEqualTo("AB08");
        assertThat(requests).isEmpty();
        verdictsAllowed.countDown();
        assertThat(waiting.join().state()).isEqualTo(Transfer.State.COMPLETED);

        bank.setAvailability(name, true).join();
        assertThat(sendPayment("next", 1).join().state()).isEqualTo(Transfer.State.COMPLETED);
    }

    @Test
    void deliversTheNoticeThatAnEndpointMissedAfterTheChangeToPull() throws Exception {
        String refusingUrl = urls.getFirst().resolve("/no-such-endpoint").toString();
        operator.updateEndpoints(
                        name,
                        EndpointChanges.NONE
                                .withDelivery(Participant.Delivery.PUSH)
                                .withCreditApprovalUrl(refusingUrl))
                .join();
        Transfer expired = operator.createTransfer(
                        new NewTransfer("key", payer, payee, 1).withTimeout(Duration.ofSeconds(1)))
                .join();

        operator.updateEndpoints(name, EndpointChanges.NONE.withDelivery(Participant.Delivery.PULL))
                .join();
        openConsumer();

        assertThat(getNotice(expired.id()).get().type()).isEqualTo(Message.Type.CANCEL);
    }

    @Test
    void endsAStreamThatNeverAcknowledgesAndDeliversItsNoticeLater() throws Exception {
        try (BufferedReader stream = openRawStream()) {
            stream.readLine();
            Transfer expired = operator.createTransfer(
                            new NewTransfer("key", payer, payee, 1).withTimeout(Duration.ofSeconds(1)))
                    .join();

            assertThat(stream.lines().toList().getLast()).contains("\"code\":\"acknowledgement_timeout\"");
            openConsumer();
            assertThat(getNotice(expired.id()).get().type()).isEqualTo(Message.Type.CANCEL);
        }
    }

    @Test
    void endsAStreamWhenAnotherNodeGetsAnAcknowledgementOfAnUnsentLine() throws Exception {
        try (BufferedReader stream = openRawStream()) {
            String acknowledgement = stream.readLine().replaceFirst("\"site\":\"s1\"", "\"sequence\":1");

            http.send(
                    createRequest(urls.getLast(), "/v1/messages/acknowledgements")
                            .POST(HttpRequest.BodyPublishers.ofString(acknowledgement))
                            .build(),
                    HttpResponse.BodyHandlers.discarding());

            assertThat(stream.lines().toList().getLast()).contains("\"code\":\"invalid_acknowledgement\"");
        }
    }

    @Test
    void refusesAStreamBeyondMaxStreamsAndEndsTheOpenOneWhenItsNodeStops() throws Exception {
        operator.updateEndpoints(name, EndpointChanges.NONE.withMaxStreams(1)).join();
        try (BufferedReader stream = openRawStream();
                BufferedReader refused = openRawStream()) {
            assertThat(refused.readLine()).contains("quota_exceeded", "max_streams=1");

            ProcessHandle node = cluster.findProcesses(List.of("s1")).getFirst();
            node.destroy();

            assertThat(stream.lines().toList().getLast()).contains("\"code\":\"no_quorum\"");
            node.onExit().join();
        }
    }

    @Test
    void runsTheExampleBankAndRecordsTheOperatorsChanges() throws Exception {
        CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                () -> Main.executeCommand(
                        "approval-endpoint",
                        "--pull",
                        "--url=" + urls.getFirst(),
                        "--token=" + token.token(),
                        "--decline-above=100",
                        "--delay-ms=50"),
                Thread::startVirtualThread);
        // The bank counts as offline if its start takes over 5 s.
        Transfer declined = sendPayment("large-0", 101).join();
        for (int attempt = 1; "AB08".equals(declined.reasonCode()); attempt++) {
            declined = sendPayment("large-" + attempt, 101).join();
        }
        assertThat(declined.reasonCode()).isEqualTo("AM02");
        assertThat(sendPayment("small", 100).join().state()).isEqualTo(Transfer.State.COMPLETED);

        operator.setAvailability(name, false).join();
        operator.revokeToken(name, token.id()).join();

        assertThat(exitCode.get()).isEqualTo(1);
        assertThat(AuditRecords.readAllRecords(operator))
                .filteredOn(record -> record.target().equals("participants/" + name))
                .extracting(record -> record.action() + " " + new TreeMap<>(record.details()))
                .contains(
                        "put_availability {available=false}", "put_participant {approves_credits=true, delivery=pull}");
    }

    private MessageConsumer openConsumer() throws InterruptedException {
        MessageConsumer consumer = bank.openMessageConsumer(this);
        consumer.awaitConnection();
        while (consumer.getOpenStreamCount() < SITE_COUNT) {
            Thread.sleep(20);
        }
        return consumer;
    }

    /** Waits for a node that has just started. */
    private BufferedReader openRawStream() throws Exception {
        while (true) {
            var response = http.send(
                    createRequest(urls.getFirst(), "/v1/messages").build(), HttpResponse.BodyHandlers.ofInputStream());
            if (response.statusCode() != 503) {
                return new BufferedReader(new InputStreamReader(response.body(), UTF_8));
            }
            response.body().close();
            Thread.sleep(100);
        }
    }

    private HttpRequest.Builder createRequest(URI node, String path) {
        return HttpRequest.newBuilder(node.resolve(path)).header("Authorization", "Bearer " + token.token());
    }

    private CompletableFuture<Transfer> sendPayment(String key, long amount) {
        return operator.createTransfer(new NewTransfer(key, payer, payee, amount).withTimeout(Duration.ofSeconds(25)));
    }

    private CompletableFuture<Message> getNotice(String transferId) {
        return noticesById.computeIfAbsent(transferId, _ -> new CompletableFuture<>());
    }
}
