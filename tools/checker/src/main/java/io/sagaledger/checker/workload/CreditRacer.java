package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.sun.net.httpserver.HttpExchange;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.CreditRace;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Transfer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Runs the rounds of {@link CreditRace}, as the operator, in a currency of their own. */
final class CreditRacer {
    private static final int RING_SIZE = 4;
    private static final long RING_AMOUNT = 10;
    private static final int PAYER_COUNT = 4;
    private static final long PAYER_BALANCE = 1_000_000_000;

    /** Covers the barrier of a restriction, so that payments settle before, during and after it. */
    private static final int MAX_PAYMENT_DELAY_MILLIS = 700;

    private static final int RESTRICTION_DELAY_MILLIS = 200;
    private static final int HOLD_TIMEOUT_MILLIS = 5_000;

    private final HttpApi api;
    private final HistoryFile history;
    private final Random random;
    private final long firstAccount;
    private final String approvalUrl;

    CreditRacer(HttpApi api, HistoryFile history, Random random, long firstAccount, ApprovalEndpoint endpoint) {
        this.api = api;
        this.history = history;
        this.random = random;
        this.firstAccount = firstAccount;
        approvalUrl = endpoint.addHandler("races", CreditRacer::approveAll);
    }

    private static void approveAll(HttpExchange exchange) throws IOException {
        StringBuilder answers = new StringBuilder();
        for (String text : ApprovalEndpoint.readBody(exchange).lines().toList()) {
            JsonNode line = Json.MAPPER.readTree(text);
            if (line.path("type").asText().equals("approve_credit")) {
                answers.append(
                        ApprovalEndpoint.formatVerdict(line.path("transfer_id").asText(), "approved"));
            }
        }
        ApprovalEndpoint.sendAnswers(exchange, answers.toString());
    }

    /** Only the payees of restrictions have participants, each its own. */
    void createAccounts(Provisioner provisioner) throws IOException, InterruptedException {
        String currency = provisioner.createCurrency();
        for (int index = 0; index < RING_SIZE + PAYER_COUNT; index++) {
            long balance = index >= RING_SIZE ? PAYER_BALANCE : index == 0 ? RING_AMOUNT : 0;
            provisioner.sendRequest(
                    "POST",
                    "/v1/accounts",
                    Map.of("id", firstAccount + index, "currency", currency, "opening_balance", balance));
        }
        for (CreditRace.Kind kind : EnumSet.complementOf(EnumSet.of(CreditRace.Kind.SPENDING))) {
            String participant = "verify-" + getPayee(kind);
            provisioner.sendRequest("PUT", "/v1/participants/" + participant, Map.of());
            provisioner.sendRequest(
                    "POST",
                    "/v1/accounts",
                    Map.of("id", getPayee(kind), "currency", currency, "participant", participant));
        }
    }

    private long getPayee(CreditRace.Kind kind) {
        return firstAccount + RING_SIZE + PAYER_COUNT + kind.ordinal();
    }

    void runRound(CreditRace.Kind kind) throws InterruptedException {
        List<Call> calls = Collections.synchronizedList(new ArrayList<>());
        var client = new RecordingClient(api, history, calls::add);
        if (kind == CreditRace.Kind.SPENDING) {
            for (int index = 0; index < RING_SIZE; index++) {
                sendRequest(
                        client,
                        createPayment(
                                Operation.TRANSFER,
                                firstAccount + index,
                                firstAccount + (index + 1) % RING_SIZE,
                                RING_AMOUNT));
            }
        } else {
            restrictPayee(client, kind);
        }
        history.appendEvent(new CreditRace(
                kind,
                calls.stream().sorted(Comparator.comparingLong(Call::endMicros)).toList()));
    }

    private void restrictPayee(RecordingClient client, CreditRace.Kind kind) throws InterruptedException {
        long payee = getPayee(kind);
        Request read = Request.create(Operation.GET_ACCOUNT, payee);
        sendRequest(client, read);
        try (TaskGroup payments = new TaskGroup(history)) {
            for (int index = 0; index < PAYER_COUNT; index++) {
                long payer = firstAccount + RING_SIZE + index;
                long amount = 1L << index;
                payments.startTask(() -> {
                    Thread.sleep(random.nextInt(MAX_PAYMENT_DELAY_MILLIS));
                    sendPayment(client, payer, payee, amount);
                });
            }
            Thread.sleep(RESTRICTION_DELAY_MILLIS);
            sendRequest(client, createUpdate(kind, true));
            sendRequest(client, read);
            sendPayment(client, firstAccount + RING_SIZE + random.nextInt(PAYER_COUNT), payee, 1L << PAYER_COUNT);
        }
        sendRequest(client, read);
        sendRequest(client, createUpdate(kind, false));
    }

    /** The key keeps a delayed attempt from applying in a later round. */
    private Request createUpdate(CreditRace.Kind kind, boolean restricts) {
        Request update = Request.create(
                        kind == CreditRace.Kind.CLOSURE ? Operation.UPDATE_ACCOUNT : Operation.UPDATE_PARTICIPANT,
                        getPayee(kind))
                .withKey(createKey());
        return switch (kind) {
            case CLOSURE -> update.withField("status", restricts ? "closed" : "open");
            case SUSPENSION -> update.withField("status", restricts ? "suspended" : "active");
            default -> update.withField("credit_approval_url", restricts ? approvalUrl : NullNode.getInstance());
        };
    }

    private void sendPayment(RecordingClient client, long payer, long payee, long amount) throws InterruptedException {
        Request payment = random.nextInt(4) == 0
                ? createPayment(Operation.HOLD, payer, payee, amount).withField("timeout_ms", HOLD_TIMEOUT_MILLIS)
                : createPayment(Operation.TRANSFER, payer, payee, amount);
        for (Transfer transfer : sendRequest(client, payment).result().transfers()) {
            if (!transfer.hasTerminated()) {
                sendRequest(client, Request.create(Operation.ACCEPT).withTransferId(transfer.id()));
            }
        }
    }

    private Request createPayment(Operation operation, long payer, long payee, long amount) {
        return Request.create(operation, payer)
                .withKey(createKey())
                .withField("payer", payer)
                .withField("payee", payee)
                .withField("amount", amount);
    }

    private String createKey() {
        return Long.toHexString(random.nextLong());
    }

    private Call sendRequest(RecordingClient client, Request request) throws InterruptedException {
        return client.sendWithRetries(request.withCaller(Caller.OPERATOR), () -> api.chooseNode(random));
    }
}
