package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.TransactionUse;
import io.sagaledger.checker.history.TransactionUse.Kind;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A bank that sends each transaction id from several accounts, to a bank that approves credits and to the operator's account. Half of its payments and lookups are ISO 20022 messages. */
final class TransactionRacer {
    private static final int PAYER_COUNT = 6;
    private static final int PAYMENTS_PER_ID = 3;
    private static final long OPENING_BALANCE = 1_000_000_000;
    private static final long MIN_ACCOUNT_ID = 11L << 49;
    private static final int MAX_CONCURRENT_ROUNDS = 20;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(400);

    /** Exceeds the time for which the claim of a refused request can get a holder. */
    private static final int MAX_DELAY_MILLIS = 3_000;

    private static final int MAX_DEADLINE_MILLIS = 600;
    private static final int LOOKUP_DELAY_MILLIS = 300;
    private static final int MAX_REPETITION_DELAY_MILLIS = 1_000;

    private final HistoryFile history;
    private final Random random;
    private final Provisioner operator;
    private final long firstAccount = new Random().nextLong(MIN_ACCOUNT_ID, MIN_ACCOUNT_ID + (1L << 48));
    private final long approvingPayee = firstAccount + PAYER_COUNT;
    private final long plainPayee = approvingPayee + 1;
    private final long missingAccount = plainPayee + 1;
    private final String name = "sending-" + firstAccount;
    private final IsoBank payerBank;
    private final IsoBank payeeBank;

    TransactionRacer(HttpApi api, HistoryFile history, Random random, ApprovalEndpoint endpoint)
            throws IOException, InterruptedException {
        this.history = history;
        this.random = random;
        operator = new Provisioner(api);
        String payeeName = "receiving-" + firstAccount;
        payerBank = IsoBank.createBank(api, random, name, Map.of());
        payeeBank = IsoBank.createBank(
                api,
                random,
                payeeName,
                Map.of("credit_approval_url", endpoint.addHandler("transactions", this::handlePost)));
        String currency = IsoBank.CURRENCY;
        try (TaskGroup tasks = new TaskGroup(history)) {
            IntStream.range(0, PAYER_COUNT)
                    .forEach(index -> tasks.startTask(() -> createAccount(Map.of(
                            "id",
                            firstAccount + index,
                            "currency",
                            currency,
                            "participant",
                            name,
                            "opening_balance",
                            OPENING_BALANCE))));
            tasks.startTask(
                    () -> createAccount(Map.of("id", approvingPayee, "currency", currency, "participant", payeeName)));
            tasks.startTask(() -> createAccount(Map.of("id", plainPayee, "currency", currency)));
        }
    }

    private void createAccount(Map<String, Object> fields) throws IOException, InterruptedException {
        operator.sendRequest("POST", "/v1/accounts", fields);
    }

    private void handlePost(HttpExchange exchange) throws IOException {
        var answers = new StringBuilder();
        for (String text : ApprovalEndpoint.readBody(exchange).lines().toList()) {
            JsonNode line = Json.MAPPER.readTree(text);
            String transferId = line.path("transfer_id").asText();
            if (line.path("type").asText().equals("approve_credit")) {
                long nowMicros = Micros.readClock();
                history.appendEvent(new TransactionUse(
                        Kind.APPROVAL_REQUEST,
                        line.path("transaction_id").asText(),
                        nowMicros,
                        nowMicros,
                        TransactionUse.NO_DEADLINE,
                        transferId,
                        ""));
                answers.append(ApprovalEndpoint.formatVerdict(transferId, "approved"));
            }
        }
        ApprovalEndpoint.sendAnswers(exchange, answers.toString());
    }

    /** Returns once {@code isStopped} holds, every round has ended and the payees' balances are recorded. */
    void runRounds(BooleanSupplier isStopped) throws IOException, InterruptedException {
        var permits = new Semaphore(MAX_CONCURRENT_ROUNDS);
        try (TaskGroup tasks = new TaskGroup(history)) {
            while (!isStopped.getAsBoolean()) {
                permits.acquire();
                tasks.startTask(() -> {
                    try {
                        runRound(
                                random.nextBoolean()
                                        ? UUID.randomUUID().toString()
                                        : "TX/" + Long.toHexString(random.nextLong()));
                    } finally {
                        permits.release();
                    }
                });
                Thread.sleep(ROUND_INTERVAL);
            }
        }
        long balance = 0;
        for (long payee : List.of(approvingPayee, plainPayee)) {
            balance += operator.sendRequest("GET", "/v1/accounts/" + payee, Map.of())
                    .path("balance")
                    .asLong();
        }
        history.appendEvent(
                new TransactionUse(Kind.BALANCE, "", 0, 0, TransactionUse.NO_DEADLINE, "", Long.toString(balance)));
    }

    private void runRound(String id) throws InterruptedException {
        if (random.nextInt(3) == 0) {
            // Like a 429, this refusal leaves a claim without a holder.
            sendPayment(id, missingAccount, TransactionUse.NO_DEADLINE);
        }
        int firstIndex = random.nextInt(PAYER_COUNT);
        boolean hasDeadlines = random.nextInt(3) == 0;
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (int index = 0; index < PAYMENTS_PER_ID; index++) {
                long payer = firstAccount + (firstIndex + index) % PAYER_COUNT;
                tasks.startTask(() -> {
                    Thread.sleep(random.nextBoolean() ? 0 : random.nextInt(MAX_DELAY_MILLIS));
                    if (hasDeadlines) {
                        raceDeadline(id, payer);
                    } else {
                        sendPayment(id, payer, TransactionUse.NO_DEADLINE);
                        lookUpId(random.nextBoolean() ? Kind.PAYER_LOOKUP : Kind.PAYEE_LOOKUP, id);
                    }
                });
            }
        }
        lookUpId(Kind.FINAL_LOOKUP, id);
    }

    private void raceDeadline(String id, long payer) throws InterruptedException {
        int remainingMillis = random.nextInt(MAX_DEADLINE_MILLIS);
        long deadlineMicros = Micros.readClock() + TimeUnit.MILLISECONDS.toMicros(remainingMillis);
        try (TaskGroup tasks = new TaskGroup(history)) {
            tasks.startTask(() -> {
                // A late payment stands for one that a fault has delayed beyond the lookup.
                Thread.sleep(random.nextInt(4) == 0 ? MAX_DELAY_MILLIS : 0);
                sendPayment(id, payer, deadlineMicros);
            });
            Thread.sleep(remainingMillis + LOOKUP_DELAY_MILLIS);
            lookUpId(Kind.PAYER_LOOKUP, id);
        }
    }

    private void sendPayment(String id, long payer, long deadlineMicros) throws InterruptedException {
        if (random.nextBoolean()) {
            sendIsoPayment(id, payer, deadlineMicros);
            return;
        }
        ObjectNode line = createLine("create_transfer", id)
                .put("payer", payer)
                .put("payee", selectPayee(id))
                .put("amount", 1);
        if (deadlineMicros != TransactionUse.NO_DEADLINE) {
            line.put("deadline", formatTime(deadlineMicros));
        }
        sendLine(Kind.PAYMENT, payerBank, line, deadlineMicros);
    }

    /** Sends a pacs.008, and sometimes a copy of it, as a bank does whose timeout has passed. */
    private void sendIsoPayment(String id, long payer, long deadlineMicros) {
        String messageId = Long.toHexString(random.nextLong());
        long payee = selectPayee(id);
        String document =
                payerBank.formatPayment(messageId, id, payer, payee, payee == approvingPayee ? payeeBank.bic() : "");
        String query = "?wait=terminal"
                + (deadlineMicros == TransactionUse.NO_DEADLINE ? "" : "&deadline=" + formatTime(deadlineMicros));
        TaskGroup.Task attempt = () -> {
            long startMicros = Micros.readClock();
            IsoStatus status = payerBank.sendMessage(document, query);
            history.appendEvent(new TransactionUse(
                    Kind.PAYMENT,
                    id,
                    startMicros,
                    Micros.readClock(),
                    deadlineMicros,
                    status.transferId(),
                    status.outcome(),
                    messageId));
        };
        try (TaskGroup tasks = new TaskGroup(history)) {
            tasks.startTask(attempt);
            if (random.nextBoolean()) {
                tasks.startTask(() -> {
                    Thread.sleep(random.nextInt(MAX_REPETITION_DELAY_MILLIS));
                    attempt.run();
                });
            }
        }
    }

    private static String formatTime(long timeMicros) {
        return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS).toString();
    }

    private long selectPayee(String id) {
        return id.hashCode() % 3 == 0 ? plainPayee : approvingPayee;
    }

    private void lookUpId(Kind kind, String id) throws InterruptedException {
        boolean isByPayee = kind == Kind.PAYEE_LOOKUP;
        if (isByPayee && selectPayee(id) != approvingPayee) {
            return;
        }
        IsoBank bank = isByPayee ? payeeBank : payerBank;
        if (random.nextBoolean()) {
            long startMicros = Micros.readClock();
            IsoStatus status = bank.sendMessage(IsoBank.formatStatusRequest(id, payerBank.bic()), "");
            history.appendEvent(new TransactionUse(
                    kind,
                    id,
                    startMicros,
                    Micros.readClock(),
                    TransactionUse.NO_DEADLINE,
                    status.transferId(),
                    status.outcome(),
                    Long.toHexString(random.nextLong())));
        } else {
            sendLine(kind, bank, createLine("get_transfer", id).put("participant", name), TransactionUse.NO_DEADLINE);
        }
    }

    private void sendLine(Kind kind, IsoBank bank, ObjectNode line, long deadlineMicros) throws InterruptedException {
        long startMicros = Micros.readClock();
        JsonNode body = bank.createLineSender().sendLine(line);
        String outcome = body.path("code")
                .asText(body.path("reason").asText(body.path("state").asText(TransactionUse.UNKNOWN)));
        history.appendEvent(new TransactionUse(
                kind,
                line.get("transaction_id").asText(),
                startMicros,
                Micros.readClock(),
                deadlineMicros,
                body.path("id").asText(),
                outcome));
    }

    private static ObjectNode createLine(String operation, String id) {
        return Json.MAPPER.createObjectNode().put("op", operation).put("transaction_id", id);
    }
}
