package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.RecallRound;
import io.sagaledger.checker.history.RunFailure;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** Pays between two accounts of its own, recalls each payment under two keys, and lets accepts, a reject, a refund and the deadline compete. For half of the recalls, pacs.004 messages replace the accepts. */
final class RecallRacer {
    private static final long AMOUNT = 1_000;

    /** The payee has it too, so that a lack of funds hides no second return. */
    private static final long OPENING_BALANCE = 1_000_000_000;

    private static final long MIN_ACCOUNT_ID = 7L << 50;
    private static final int MAX_TIMEOUT_MILLIS = 3_000;
    private static final int SPREAD_MILLIS = 100;

    /** Earlier returns can leave too little of the payment, and a fault can expire a refund. */
    private static final Set<String> RETURN_REJECTIONS =
            Set.of("refund_exceeds_captured", "invalid_state", "invalid_request", "expired");

    private final HistoryFile history;
    private final LineSender sender;
    private final Random random;
    private final IsoBank bank;
    private long payer = new Random().nextLong(MIN_ACCOUNT_ID, MIN_ACCOUNT_ID + (1L << 49));

    /** What the requests of one round have shown. Thread-safe. */
    private static final class Round {
        final List<RecallRound.View> views = new CopyOnWriteArrayList<>();
        final List<Long> acceptedAmounts = new CopyOnWriteArrayList<>();
        final List<RecallRound.ReturnStatus> returnStatuses = new CopyOnWriteArrayList<>();
        volatile boolean answered = true;
    }

    RecallRacer(HttpApi api, HistoryFile history, Random random) throws IOException, InterruptedException {
        this.history = history;
        this.random = random;
        sender = new LineSender(api, random);
        bank = IsoBank.createBank(api, random, "returning-" + payer, Map.of());
    }

    void runRounds(BooleanSupplier isStopped) throws InterruptedException {
        while (!isStopped.getAsBoolean()) {
            // A request without an answer can still move money, so the next round gets new accounts.
            payer += 2;
            boolean usable = createAccount(payer) && createAccount(payer + 1);
            while (usable && !isStopped.getAsBoolean()) {
                usable = runRound();
            }
        }
    }

    private boolean createAccount(long id) throws InterruptedException {
        return sender.sendLine(createLine("create_account")
                        .put("id", id)
                        .put("currency", IsoBank.CURRENCY)
                        .put("participant", bank.name())
                        .put("opening_balance", OPENING_BALANCE))
                .has("balance");
    }

    /** Returns whether every request was answered. */
    private boolean runRound() throws InterruptedException {
        JsonNode payment = sender.sendLine(createKeyedLine("create_transfer")
                .put("payer", payer)
                .put("payee", payer + 1)
                .put("amount", AMOUNT));
        JsonNode paid = readPayer();
        if (!payment.path("state").asText().equals("completed") || !paid.has("balance")) {
            return false;
        }
        String id = payment.path("id").asText();
        var round = new Round();
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (int count = 0; count < 2; count++) {
                tasks.startTask(() -> runRecall(id, round));
            }
        }
        JsonNode refunded = sender.sendLine(createLine("get_transfer").put("id", id));
        JsonNode returned = readPayer();
        boolean answered = round.answered && refunded.has("refunded_amount") && returned.has("balance");
        history.appendEvent(new RecallRound(
                id,
                AMOUNT,
                round.views,
                round.acceptedAmounts,
                round.returnStatuses,
                refunded.path("refunded_amount").asLong(),
                returned.path("balance").asLong() - paid.path("balance").asLong(),
                answered));
        return answered;
    }

    private void runRecall(String paymentId, Round round) throws InterruptedException {
        int timeoutMillis = 1 + random.nextInt(MAX_TIMEOUT_MILLIS);
        JsonNode recall = sendLine(
                createKeyedLine("create_recall")
                        .put("id", paymentId)
                        .put("reason_code", "FRAD")
                        .put("timeout_ms", timeoutMillis),
                round);
        if (!recall.has("id")) {
            return;
        }
        String id = recall.path("id").asText();
        List<ObjectNode> lines = new ArrayList<>();
        List<TaskGroup.Task> isoReturns = new ArrayList<>();
        boolean usesIso = random.nextBoolean();
        for (long amount : List.of(
                recall.path("amount").asLong(),
                1 + random.nextLong(recall.path("amount").asLong()))) {
            if (usesIso) {
                isoReturns.add(prepareReturn(paymentId, round));
            } else {
                round.acceptedAmounts.add(amount);
                lines.add(createLine("accept_transfer").put("id", id).put("amount", amount));
            }
        }
        lines.add(createKeyedLine("create_refund").put("id", paymentId).put("amount", 1 + random.nextLong(AMOUNT)));
        if (random.nextBoolean()) {
            lines.add(createLine("reject_transfer").put("id", id));
        }
        Thread.sleep(random.nextInt(4) == 0 ? Math.max(0, timeoutMillis - 3 * SPREAD_MILLIS) : 0);
        try (TaskGroup tasks = new TaskGroup(history)) {
            List<TaskGroup.Task> requests = new ArrayList<>(isoReturns);
            requests.addAll(isoReturns);
            lines.forEach(line -> requests.add(() -> sendLine(line, round)));
            requests.forEach(request -> tasks.startTask(() -> {
                Thread.sleep(random.nextInt(SPREAD_MILLIS));
                request.run();
            }));
        }
        // This ends a recall whose accepts were refused, and shows the outcome of any other.
        sendLine(createLine("reject_transfer").put("id", id), round);
        try (TaskGroup tasks = new TaskGroup(history)) {
            isoReturns.forEach(tasks::startTask);
        }
    }

    /** Returns a task that sends one copy of a new pacs.004. Its amount is small, so that the payment's limit seldom hides a second return. */
    private TaskGroup.Task prepareReturn(String paymentId, Round round) {
        String returnId = Long.toHexString(random.nextLong());
        long amount = 1 + random.nextLong(AMOUNT / 5);
        String document = IsoBank.formatReturn(returnId, paymentId, amount);
        return () -> {
            IsoStatus status = bank.sendReturn(document);
            boolean isCompleted = status.outcome().equals("completed");
            if (status.equals(IsoStatus.UNKNOWN)) {
                round.answered = false;
                round.acceptedAmounts.add(amount);
                return;
            }
            if (isCompleted) {
                round.acceptedAmounts.add(amount);
            } else if (!RETURN_REJECTIONS.contains(status.outcome())) {
                history.appendEvent(new RunFailure("%s got %s".formatted(document, status)));
            }
            // A rejection without a transfer repeats the references of the message.
            String transferId = status.transferId().equals(paymentId) ? "" : status.transferId();
            round.returnStatuses.add(new RecallRound.ReturnStatus(returnId, amount, isCompleted, transferId));
            if (!transferId.isEmpty()) {
                sendLine(createLine("get_transfer").put("id", transferId), round);
            }
        };
    }

    private JsonNode sendLine(ObjectNode line, Round round) throws InterruptedException {
        JsonNode body = sender.sendLine(line);
        if (body.isMissingNode()) {
            round.answered = false;
        } else if (body.has("id")) {
            round.views.add(parseView(body));
        } else if (body.path("status").asInt() != 409) {
            history.appendEvent(new RunFailure("%s got %s".formatted(line, body)));
        }
        return body;
    }

    private static RecallRound.View parseView(JsonNode transfer) {
        JsonNode steps = transfer.path("steps");
        return new RecallRound.View(
                transfer.path("id").asText(),
                transfer.path("kind").asText(),
                transfer.path("state").asText(),
                transfer.path("captured_amount").asLong(),
                parseStepMillis(steps.get(0)),
                parseStepMillis(steps.get(steps.size() - 1)));
    }

    private static long parseStepMillis(JsonNode step) {
        return Instant.parse(step.path("time").asText()).toEpochMilli();
    }

    private JsonNode readPayer() throws InterruptedException {
        return sender.sendLine(createLine("get_account").put("id", payer));
    }

    private static ObjectNode createKeyedLine(String operation) {
        return createLine(operation).put("key", UUID.randomUUID().toString());
    }

    private static ObjectNode createLine(String operation) {
        return Json.MAPPER.createObjectNode().put("op", operation);
    }
}
