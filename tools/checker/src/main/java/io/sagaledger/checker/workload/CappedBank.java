package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.CapMovement;
import io.sagaledger.checker.history.CapReading;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.RunFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A participant that stays at its net debit cap: it pays another one more than it receives, while the operator settles and changes the cap. */
final class CappedBank {
    /** ISO 4217 reserves this code for tests. */
    private static final String CURRENCY = "XTS";

    private static final int ACCOUNTS_PER_BANK = 8;
    private static final long OPENING_BALANCE = 1_000_000_000;
    private static final long MAX_AMOUNT = 400;
    private static final long MIN_ACCOUNT_ID = 3L << 51;
    private static final int MAX_CONCURRENT_REQUESTS = 50;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

    /** A hold must not expire, because its release would then have no request. */
    private static final Duration HOLD_TIMEOUT = Duration.ofHours(1);

    /** Exceeds the time in which the last receipts reach the pool. */
    private static final Duration RECEIPT_DELAY = Duration.ofSeconds(2);

    private final LineSender sender;
    private final HistoryFile history;
    private final Provisioner operator;
    private final Random random;
    private final long firstAccount = new Random().nextLong(MIN_ACCOUNT_ID, MIN_ACCOUNT_ID + (1L << 50));
    private final String name = "capped-" + firstAccount;
    private final String capPath = "/v1/participants/%s/caps/%s".formatted(name, CURRENCY);

    /** Creates the participant with its cap, and the one with which it trades. */
    CappedBank(HttpApi api, HistoryFile history, Random random) throws IOException, InterruptedException {
        sender = new LineSender(api, random);
        this.history = history;
        this.random = random;
        operator = new Provisioner(api);
        List<String> names = List.of(name, "un" + name);
        for (String participant : names) {
            operator.sendRequest("PUT", "/v1/participants/" + participant, Map.of());
        }
        operator.sendRequest("PUT", capPath, Map.of("amount", CapMovement.MAX_CAP_AMOUNT));
        try (TaskGroup tasks = new TaskGroup(history)) {
            IntStream.range(0, 2 * ACCOUNTS_PER_BANK)
                    .forEach(index -> tasks.startTask(() -> operator.sendRequest(
                            "POST",
                            "/v1/accounts",
                            Map.of(
                                    "id",
                                    firstAccount + index,
                                    "currency",
                                    CURRENCY,
                                    "participant",
                                    names.get(index / ACCOUNTS_PER_BANK),
                                    "opening_balance",
                                    OPENING_BALANCE))));
        }
    }

    /** Returns once {@code isStopped} holds and every request has ended. */
    void sendRequests(BooleanSupplier isStopped) throws InterruptedException {
        Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
        try (TaskGroup tasks = new TaskGroup(history)) {
            while (!isStopped.getAsBoolean()) {
                permits.acquire();
                tasks.startTask(() -> {
                    try {
                        sendRandomRequest();
                    } finally {
                        permits.release();
                    }
                });
                Thread.sleep(REQUEST_INTERVAL);
            }
        }
    }

    /** Pays exactly the headroom in one transfer, after one that is too large by 1. No recount precedes that, so a lost allowance shows. */
    void payHeadroom() throws IOException, InterruptedException {
        long headroom =
                operator.sendRequest("GET", capPath, Map.of()).path("headroom").asLong();
        if (headroom <= 0) {
            bookSettlement(MAX_AMOUNT - headroom);
            headroom = MAX_AMOUNT;
        }
        Thread.sleep(RECEIPT_DELAY);
        recordMovement(createDebit("create_transfer", headroom + 1).put("key", CapMovement.EXCESS_KEY), headroom + 1);
        recordMovement(createDebit("create_transfer", headroom).put("key", CapMovement.HEADROOM_KEY), headroom);
        readExposure();
    }

    private void sendRandomRequest() throws InterruptedException {
        long amount = 1 + random.nextLong(MAX_AMOUNT);
        switch (random.nextInt(25)) {
            case 0 ->
                sender.sendLine(createCapLine("put_cap")
                        .put("key", createKey())
                        .put("amount", CapMovement.MAX_CAP_AMOUNT - (random.nextInt(3) == 0 ? amount : 0)));
            case 1, 2 -> bookSettlement(random.nextBoolean() ? amount : -amount);
            case 3, 4, 5 -> readExposure();
            case 6, 7, 8 -> runHold(amount);
            case 9, 10 -> runGroup(amount);
            case 11, 12, 13, 14, 15, 16, 17 ->
                recordMovement(
                        createPayment("create_transfer", chooseAccount(false), chooseAccount(true), amount), -amount);
            default -> recordMovement(createDebit("create_transfer", amount), amount);
        }
    }

    private void runHold(long amount) throws InterruptedException {
        JsonNode hold =
                recordMovement(createDebit("create_hold", amount).put("timeout_ms", HOLD_TIMEOUT.toMillis()), amount);
        if (hold.path("state").asText().equals("held")) {
            long capturedAmount = 1 + random.nextLong(amount);
            recordMovement(
                    createLine("accept_transfer")
                            .put("id", hold.path("id").asText())
                            .put("amount", capturedAmount),
                    capturedAmount - amount);
        }
    }

    private void runGroup(long legAmount) throws InterruptedException {
        ObjectNode line = createLine("create_transfer_group").put("key", createKey());
        ArrayNode legs = line.putArray("legs");
        for (int index = 0; index < 2; index++) {
            legs.addObject()
                    .put("payer", chooseAccount(true))
                    .put("payee", chooseAccount(false))
                    .put("amount", legAmount);
        }
        recordMovement(line, legs.size() * legAmount);
    }

    private void bookSettlement(long amount) throws InterruptedException {
        recordMovement(createCapLine("book_settlement").put("key", createKey()).put("amount", amount), -amount);
    }

    private void readExposure() throws InterruptedException {
        long startMicros = Micros.readClock();
        JsonNode usage = sender.sendLine(createCapLine("get_cap"));
        if (usage.has("exposure")) {
            history.appendEvent(new CapReading(usage.get("exposure").asLong(), startMicros, Micros.readClock()));
        } else if (!usage.isMissingNode()) {
            history.appendEvent(new RunFailure("the read of the cap of participant=%s got %s".formatted(name, usage)));
        }
    }

    private JsonNode recordMovement(ObjectNode line, long amount) throws InterruptedException {
        long startMicros = Micros.readClock();
        JsonNode body = sender.sendLine(line);
        String outcome = body.isMissingNode()
                ? CapMovement.UNKNOWN
                : body.path("code").asText(body.path("reason").asText(CapMovement.APPLIED));
        history.appendEvent(
                new CapMovement(line.path("key").asText(), amount, startMicros, Micros.readClock(), outcome));
        return body;
    }

    private ObjectNode createDebit(String operation, long amount) {
        return createPayment(operation, chooseAccount(true), chooseAccount(false), amount);
    }

    private ObjectNode createPayment(String operation, long payer, long payee, long amount) {
        return createLine(operation)
                .put("key", createKey())
                .put("payer", payer)
                .put("payee", payee)
                .put("amount", amount);
    }

    private ObjectNode createCapLine(String operation) {
        return createLine(operation).put("name", name).put("currency", CURRENCY);
    }

    private static ObjectNode createLine(String operation) {
        return Json.MAPPER.createObjectNode().put("op", operation);
    }

    private long chooseAccount(boolean capped) {
        return firstAccount + (capped ? 0 : ACCOUNTS_PER_BANK) + random.nextInt(ACCOUNTS_PER_BANK);
    }

    private static String createKey() {
        return UUID.randomUUID().toString();
    }
}
