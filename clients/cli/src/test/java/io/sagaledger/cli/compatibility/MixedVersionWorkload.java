package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.OPERATOR;
import static io.sagaledger.cli.compatibility.ApiRequest.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Uses the features of level 5 through all nodes in turn while their releases change: ISO 20022 payments under a cap that the payee's endpoint
 * approves, returns, recalls, alias moves and windows. Each message is sent to two nodes, and once more at the end.
 */
final class MixedVersionWorkload implements AutoCloseable {
    private static final int THREAD_COUNT = 6;
    private static final int COPY_THREAD_COUNT = 32;
    private static final long OPENING_BALANCE = 1_000_000_000;

    private record Answer(ApiRequest message, String status) {}

    @FunctionalInterface
    private interface Call<T> {
        T sendTo(ApiClient node) throws IOException, InterruptedException;
    }

    private final Map<String, String> tokens = new ConcurrentHashMap<>();
    private final List<ApiClient> nodes;
    private final IsoDocuments documents = new IsoDocuments(Instant.now());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> loops = new ArrayList<>();
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicInteger paidCount = new AtomicInteger();
    private final AtomicLong expectedSouthBalance = new AtomicLong();
    private final ApprovingEndpoint endpoint;
    private volatile boolean stopped;

    MixedVersionWorkload(List<URI> urls, String operatorToken) throws Exception {
        tokens.put(OPERATOR, operatorToken);
        nodes = urls.stream().map(url -> new ApiClient(url, tokens)).toList();
        sendAsOperator("PUT", "/v1/participants/payer-bank", "{'bic':'NORTDEFF'}");
        endpoint = new ApprovingEndpoint(sendAsOperator("PUT", "/v1/participants/payee-bank", "{'bic':'SOUTDEFF'}")
                .get("signing_secret")
                .asText());
        sendAsOperator("PUT", "/v1/participants/payee-bank", "{'credit_approval_url':'" + endpoint.getUrl() + "'}");
        createBank("north", "payer-bank", 2001, IsoDocuments.NORTH_IBAN);
        createBank("south", "payee-bank", 2002, IsoDocuments.SOUTH_IBAN);
        sendAsOperator("POST", "/v1/accounts", "{'id':2003,'currency':'CHF','participant':'payee-bank'}");
        sendAsOperator("POST", "/v1/aliases", "{'type':'email','value':'anna@bank.example','account':2002}");
        for (int index = 0; index < THREAD_COUNT; index++) {
            String prefix = "T" + index + "-";
            loops.add(executor.submit(() -> sendPayments(prefix)));
        }
        loops.add(executor.submit(this::changeControls));
    }

    private void createBank(String caller, String name, long account, String iban) throws InterruptedException {
        tokens.put(
                caller,
                sendAsOperator("POST", "/v1/participants/" + name + "/tokens", "")
                        .get("token")
                        .asText());
        sendAsOperator(
                "POST",
                "/v1/accounts",
                "{'id':%d,'currency':'EUR','participant':'%s','opening_balance':%d}"
                        .formatted(account, name, OPENING_BALANCE));
        sendAsOperator("POST", "/v1/aliases", "{'type':'iban','value':'%s','account':%d}".formatted(iban, account));
    }

    /** Returns once each thread can have paid twice more, or throws the failure of one. */
    void awaitPayments() throws Exception {
        int targetCount = paidCount.get() + 2 * THREAD_COUNT;
        while (paidCount.get() < targetCount) {
            for (Future<?> loop : loops) {
                if (loop.isDone()) {
                    loop.get();
                }
            }
            Thread.sleep(50);
        }
    }

    private Void sendPayments(String prefix) throws InterruptedException {
        for (int index = 0; !stopped; index++) {
            String id = prefix + index;
            if (sendTwice(documents.createPayment(id, 10)).equals("RJCT")) {
                continue;
            }
            expectedSouthBalance.addAndGet(1_000);
            paidCount.incrementAndGet();
            if (index % 3 > 0) {
                assertThat(sendTwice(documents.createRecall(id, "C-" + id))).isEqualTo("ACCP");
            }
            if (index % 3 == 2) {
                assertThat(sendTwice(documents.createRecallRejection(id))).isEqualTo("ACCP");
            }
            assertThat(sendTwice(documents.createReturn(id, 4, index % 2 == 0))).isEqualTo("ACSC");
            expectedSouthBalance.addAndGet(-400);
        }
        return null;
    }

    private Void changeControls() throws InterruptedException {
        for (int index = 1; !stopped; index++) {
            sendAsOperator(
                    "PUT", "/v1/participants/payer-bank/caps/EUR", "{'amount':" + (OPENING_BALANCE + index) + "}");
            sendAsOperator(
                    "POST",
                    "/v1/aliases/update",
                    "{'type':'email','value':'anna@bank.example','account':" + (2002 + index % 2) + "}");
            sendAsOperator("POST", "/v1/windows/" + index + "/close", "");
            assertThat(sumAmounts(sendAsOperator("GET", "/v1/accounts?ids=2001,2002", "")))
                    .isEqualTo(2 * OPENING_BALANCE);
            Thread.sleep(2_000);
        }
        return null;
    }

    private static long sumAmounts(JsonNode page) {
        return page.get("accounts")
                .valueStream()
                .mapToLong(account ->
                        account.get("balance").asLong() + account.get("held").asLong())
                .sum();
    }

    private String sendTwice(ApiRequest message) throws InterruptedException {
        String status = sendToNextNode(node -> node.fetchIsoStatus(message));
        assertThat(status).as("%s", message).isIn("ACSC", "ACCP", "RJCT");
        checkCopy(new Answer(message, status));
        if (!status.equals("ACCP")) {
            answers.add(new Answer(message, status));
        }
        return status;
    }

    private String checkCopy(Answer first) throws InterruptedException {
        String status = sendToNextNode(node -> node.fetchIsoStatus(first.message()));
        assertThat(status).as("the copy of %s", first.message()).isEqualTo(first.status());
        return status;
    }

    private JsonNode sendAsOperator(String method, String path, String body) throws InterruptedException {
        return sendToNextNode(node -> node.fetchJson(createWrite(OPERATOR, method, path, null, body)));
    }

    private <T> T sendToNextNode(Call<T> call) throws InterruptedException {
        while (true) {
            try {
                return call.sendTo(nodes.get(callCount.getAndIncrement() % nodes.size()));
            } catch (IOException _) {
                // That node is restarting.
                Thread.sleep(20);
            }
        }
    }

    /** Ends the load, repeats every payment and return, and compares the payee's balance with their statuses. */
    void stopAndCheck() throws Exception {
        stopped = true;
        for (Future<?> loop : loops) {
            loop.get();
        }
        try (ExecutorService senders = Executors.newFixedThreadPool(COPY_THREAD_COUNT)) {
            for (Future<String> copy : answers.stream()
                    .map(answer -> senders.submit(() -> checkCopy(answer)))
                    .toList()) {
                copy.get();
            }
        }
        assertThat(sendAsOperator("GET", "/v1/accounts/2002", "").get("balance").asLong())
                .isEqualTo(OPENING_BALANCE + expectedSouthBalance.get());
    }

    @Override
    public void close() {
        executor.shutdownNow();
        endpoint.close();
    }
}
