package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.AliasUse;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Moves, deletes and creates one alias while payments name it as payer or payee, and repeats earlier payments. */
final class AliasRacer {
    private static final int TARGET_COUNT = 5;
    private static final int OTHER_PARTY_COUNT = 4;
    private static final long OPENING_BALANCE = 1_000_000_000;
    private static final long MIN_ACCOUNT_ID = 5L << 50;

    /** Covers the barrier of a change, so that payments start before, during and after it. */
    private static final int MAX_PAYMENT_DELAY_MILLIS = 700;

    private static final int CHANGE_DELAY_MILLIS = 200;

    /** Each change invalidates attestations, which most payments of the run should have. */
    private static final int MAX_PAUSE_MILLIS = 2_000;

    private final LineSender sender;
    private final HistoryFile history;
    private final Random random;
    private final long firstAccount = new Random().nextLong(MIN_ACCOUNT_ID, MIN_ACCOUNT_ID + (1L << 49));
    private final String alias = "verify-" + firstAccount + "@example.com";
    private final List<ObjectNode> payments = new CopyOnWriteArrayList<>();

    /** That of the last change, or 0. */
    private long account;

    AliasRacer(HttpApi api, HistoryFile history, Random random, Provisioner provisioner)
            throws IOException, InterruptedException {
        sender = new LineSender(api, random);
        this.history = history;
        this.random = random;
        String currency = provisioner.createCurrency();
        try (TaskGroup tasks = new TaskGroup(history)) {
            LongStream.range(firstAccount, firstAccount + TARGET_COUNT + OTHER_PARTY_COUNT)
                    .forEach(id -> tasks.startTask(() -> provisioner.sendRequest(
                            "POST",
                            "/v1/accounts",
                            Map.of("id", id, "currency", currency, "opening_balance", OPENING_BALANCE))));
        }
    }

    /** Returns once {@code isStopped} holds, or a change has got no answer. */
    void runRounds(BooleanSupplier isStopped) throws InterruptedException {
        while (!isStopped.getAsBoolean() && runRound()) {
            Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
        }
    }

    private boolean runRound() throws InterruptedException {
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (int index = 0; index < OTHER_PARTY_COUNT; index++) {
                tasks.startTask(() -> {
                    Thread.sleep(random.nextInt(MAX_PAYMENT_DELAY_MILLIS));
                    sendPayment(createPayment());
                });
            }
            Thread.sleep(CHANGE_DELAY_MILLIS);
            boolean changed = changeAlias();
            for (int index = 0; index < OTHER_PARTY_COUNT; index++) {
                tasks.startTask(() -> sendPayment(createPayment()));
            }
            tasks.startTask(this::lookUpAlias);
            if (!payments.isEmpty()) {
                sendPayment(payments.get(random.nextInt(payments.size())));
            }
            return changed;
        }
    }

    private boolean changeAlias() throws InterruptedException {
        long previousAccount = account;
        account = previousAccount != 0 && random.nextInt(4) == 0 ? 0 : firstAccount + random.nextInt(TARGET_COUNT);
        ObjectNode line = addAlias(createLine(
                        previousAccount == 0 ? "create_alias" : account == 0 ? "delete_alias" : "update_alias"))
                .put("key", UUID.randomUUID().toString());
        long startMicros = Micros.readClock();
        JsonNode body = sender.sendLine(account == 0 ? line : line.put("account", account));
        recordUse(AliasUse.Kind.CHANGE, "", account, startMicros, body, AliasUse.SUCCEEDED);
        return body.has("hash");
    }

    private void lookUpAlias() throws InterruptedException {
        long startMicros = Micros.readClock();
        JsonNode body = sender.sendLine(addAlias(createLine("lookup_alias")));
        JsonNode found = omitMiss(body);
        recordUse(AliasUse.Kind.LOOKUP, "", found.path("account").asLong(), startMicros, found, AliasUse.SUCCEEDED);
    }

    private ObjectNode createPayment() {
        boolean namesPayer = random.nextInt(3) == 0;
        ObjectNode line = createLine("create_transfer")
                .put(namesPayer ? "transaction_id" : "key", UUID.randomUUID().toString())
                .put(namesPayer ? "payee" : "payer", firstAccount + TARGET_COUNT + random.nextInt(OTHER_PARTY_COUNT))
                .put("amount", 1);
        addAlias(line.putObject(namesPayer ? "payer_alias" : "payee_alias"));
        payments.add(line);
        return line;
    }

    private void sendPayment(ObjectNode line) throws InterruptedException {
        long startMicros = Micros.readClock();
        JsonNode body = sender.sendLine(line);
        boolean namesPayer = line.has("payer_alias");
        JsonNode result = omitMiss(body);
        recordUse(
                AliasUse.Kind.PAYMENT,
                line.get(namesPayer ? "transaction_id" : "key").asText(),
                result.path(namesPayer ? "payer" : "payee").asLong(),
                startMicros,
                result,
                result.path("id").asText(AliasUse.NOT_FOUND));
    }

    /** Replaces the error for an unknown alias with a result that has no account. */
    private static JsonNode omitMiss(JsonNode body) {
        return body.path("code").asText().equals(AliasUse.NOT_FOUND) ? Json.MAPPER.createObjectNode() : body;
    }

    private void recordUse(
            AliasUse.Kind kind, String key, long usedAccount, long startMicros, JsonNode body, String success) {
        String outcome =
                body.isMissingNode() ? AliasUse.UNKNOWN : body.path("code").asText(success);
        history.appendEvent(new AliasUse(
                body.has("code") ? AliasUse.Kind.REFUSAL : kind,
                alias,
                key,
                usedAccount,
                startMicros,
                Micros.readClock(),
                outcome));
    }

    private ObjectNode addAlias(ObjectNode object) {
        return object.put("type", "email").put("value", random.nextBoolean() ? alias : alias.toUpperCase(Locale.ROOT));
    }

    private static ObjectNode createLine(String operation) {
        return Json.MAPPER.createObjectNode().put("op", operation);
    }
}
