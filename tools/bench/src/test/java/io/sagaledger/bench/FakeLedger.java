package io.sagaledger.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.bench.cluster.OperatorApi;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An in-memory ledger that answers batch operations, correctly or with one defect. */
final class FakeLedger {
    enum Defect {
        NONE,
        FORGETS_TRANSFER,
        CREDITS_TWICE,
        WRONG_FEE,
        IGNORES_LIMIT,
        APPLIES_REFUSED_TRANSFER,
        IGNORES_KEYS,
        EVICTS_OLDEST_KEY,
        CREATES_MONEY,
        FINISHES_TRANSFER_LATE,
        SETTLES_HOLD_LATE,
        NEVER_FINISHES_TRANSFER,
        /** Its log time stands still an hour ahead, so every step time looks correct. */
        NEVER_EXPIRES_HOLD,
        RELEASES_HOLD_LATE,
        /** Not a wrong answer. Refuses the requests that only a flood sends. */
        REFUSES_FLOOD,
        /** Not a wrong answer, only a miss. */
        REFUSES_TRANSFER,
        /** Not a wrong answer, only a miss. */
        EXPIRES_TRANSFER,
        /** Applies one hold of the load with an unknown outcome, and refuses its retry. Only a miss. */
        LOSES_HOLD_RESPONSE,
        /** Not a wrong answer. With {@code key_hours} 0, no lookup by key finds a transfer. One transfer's outcome stays unknown. */
        EXPIRES_KEYS,
        /** Not a wrong answer. With {@code key_hours} 0 and {@code history_days} 0, no lookup finds a transfer. */
        EXPIRES_HISTORY,
        /** As {@link #EXPIRES_HISTORY}, but without {@code history_days}. */
        DELETES_RETAINED_HISTORY,
        /** Not a wrong answer, only a miss. One transfer and the first lookup of each key get 424. */
        CANNOT_READ_ARCHIVE
    }

    private static final int DEFECTIVE_TRANSFER_NUMBER = 20;
    private static final int EVICTING_TRANSFER_NUMBER = 2_000;
    private static final long PER_TRANSFER_LIMIT = 100_000;

    private static final Duration LATE_DURATION = Duration.ofSeconds(38);

    private final Instant frozenTime = Instant.now().plus(Duration.ofHours(1));
    private final Defect defect;
    private final Map<Long, ObjectNode> accounts = new HashMap<>();
    private final Map<String, ObjectNode> transfersByKey = new HashMap<>();
    private final List<ObjectNode> transfers = new ArrayList<>();
    private final Set<String> requestedKeys = new HashSet<>();
    private int idLookupCount;
    private int plainTransferCount;
    private String unansweredKey;
    private long issued;
    private long collectedFees;

    FakeLedger(Defect defect) {
        this.defect = defect;
    }

    /** Returns the body. It has a {@code status} field if it is an error. */
    synchronized JsonNode applyOperation(JsonNode line) {
        if (defect == Defect.REFUSES_FLOOD && isFloodRequest(line)) {
            return createError(429, "overloaded");
        }
        ObjectNode body = switch (line.path("op").asText()) {
            case "create_account" -> accounts.computeIfAbsent(line.path("id").asLong(), _ -> createAccount(line));
            case "get_account" -> accounts.get(line.path("id").asLong());
            case "get_transfer" ->
                line.has("id")
                        ? findTransferById(line.path("id").asInt())
                        : findTransfer(line.path("key").asText());
            case "list_entries" -> accounts.get(line.path("id").asLong());
            case "create_transfer" -> createTransfer(line);
            case "create_hold" -> createHold(line);
            case "accept_transfer" ->
                settleHold(
                        addStep(
                                transfers.get(line.path("id").asInt()),
                                "accept",
                                defect == Defect.SETTLES_HOLD_LATE
                                        ? getLogTime().minus(LATE_DURATION)
                                        : getLogTime()),
                        line.path("amount").asLong());
            case "reject_transfer" -> rejectHold(transfers.get(line.path("id").asInt()));
            default -> createError(400, "invalid_request");
        };
        return body == null ? createError(404, "not_found") : body.deepCopy();
    }

    String getRetention() {
        return "{\"key_hours\":%d,\"history_days\":%s}"
                .formatted(expiresKeys() ? 0 : 24, defect == Defect.EXPIRES_HISTORY ? "0" : "null");
    }

    synchronized int getIdLookupCount() {
        return idLookupCount;
    }

    private boolean expiresKeys() {
        return defect == Defect.EXPIRES_KEYS || deletesHistory();
    }

    private boolean deletesHistory() {
        return defect == Defect.EXPIRES_HISTORY || defect == Defect.DELETES_RETAINED_HISTORY;
    }

    synchronized String getAudit() {
        long balances = collectedFees + sumAccounts("balance") + (defect == Defect.CREATES_MONEY ? 1 : 0);
        return "{\"currencies\":{\"EUR\":{\"issued\":%d,\"balances\":%d,\"open_holds\":%d}}}"
                .formatted(issued, balances, sumAccounts("held"));
    }

    synchronized long sumAccounts(String field) {
        return accounts.values().stream()
                .mapToLong(account -> account.path(field).asLong())
                .sum();
    }

    static ObjectNode createError(int status, String code) {
        return OperatorApi.JSON.createObjectNode().put("status", status).put("code", code);
    }

    private ObjectNode findTransferById(int id) {
        idLookupCount++;
        return deletesHistory() ? null : transfers.get(id);
    }

    private ObjectNode findTransfer(String key) {
        if (defect == Defect.CANNOT_READ_ARCHIVE && requestedKeys.add(key)) {
            return createError(424, "archive_unavailable");
        }
        ObjectNode transfer = expireIfDue(transfersByKey.get(key));
        boolean plainTransfer = transfer != null && transfer.path("op").asText().equals("create_transfer");
        return expiresKeys() && plainTransfer ? null : transfer;
    }

    private ObjectNode createAccount(JsonNode line) {
        issued += line.path("opening_balance").asLong();
        return OperatorApi.JSON
                .createObjectNode()
                .put("balance", line.path("opening_balance").asLong())
                .put("sequence", 1);
    }

    private ObjectNode createTransfer(JsonNode line) {
        String key = line.path("key").asText();
        if (key.equals(unansweredKey)) {
            return createError(429, "overloaded");
        }
        if (transfersByKey.containsKey(key) && defect != Defect.IGNORES_KEYS) {
            ObjectNode earlier = transfersByKey.get(key);
            return earlier.path("state").asText().equals("crediting") ? createError(429, "overloaded") : earlier;
        }
        Defect activeDefect = ++plainTransferCount == DEFECTIVE_TRANSFER_NUMBER ? defect : Defect.NONE;
        if (activeDefect == Defect.REFUSES_TRANSFER) {
            return createError(429, "overloaded");
        }
        if (activeDefect == Defect.CANNOT_READ_ARCHIVE) {
            return createError(424, "archive_unavailable");
        }
        if (defect == Defect.EVICTS_OLDEST_KEY && plainTransferCount == EVICTING_TRANSFER_NUMBER) {
            transfersByKey.remove(transfers.getFirst().path("key").asText());
        }
        ObjectNode transfer = switch (activeDefect) {
            case EXPIRES_TRANSFER -> releaseHold(openHold(line), "expired");
            case NEVER_FINISHES_TRANSFER -> openHold(line).put("state", "crediting");
            case FINISHES_TRANSFER_LATE ->
                addStep(settleHold(openHold(line), 0), "settle", getLogTime().plus(LATE_DURATION));
            default -> settleHold(openHold(line), 0);
        };
        if (activeDefect == Defect.NEVER_FINISHES_TRANSFER) {
            transfersByKey.put(key, transfer);
            return createError(504, "outcome_unknown");
        }
        if (activeDefect == Defect.EXPIRES_KEYS) {
            unansweredKey = key;
            return createError(504, "outcome_unknown");
        }
        if (activeDefect != Defect.FORGETS_TRANSFER) {
            transfersByKey.put(key, transfer);
        }
        if (activeDefect == Defect.CREDITS_TWICE) {
            // Taken from the fees, so that only the balance check can notice.
            addToAccount(line.path("payee"), "balance", line.path("amount").asLong());
            collectedFees -= line.path("amount").asLong();
        }
        return activeDefect == Defect.APPLIES_REFUSED_TRANSFER ? createError(429, "overloaded") : transfer;
    }

    private ObjectNode createHold(JsonNode line) {
        String key = line.path("key").asText();
        if (key.equals(unansweredKey)) {
            return createError(429, "overloaded");
        }
        ObjectNode hold = transfersByKey.computeIfAbsent(key, _ -> openHold(line));
        if (defect == Defect.LOSES_HOLD_RESPONSE && plainTransferCount > 0 && unansweredKey == null) {
            unansweredKey = key;
            return createError(504, "outcome_unknown");
        }
        return hold;
    }

    private ObjectNode openHold(JsonNode line) {
        ObjectNode transfer = line.<ObjectNode>deepCopy().put("id", Integer.toString(transfers.size()));
        transfers.add(addStep(transfer, "hold", getLogTime()));
        long amount = line.path("amount").asLong();
        long fee = computeFee(amount);
        if (amount + fee
                > accounts.get(line.path("payer").asLong()).path("balance").asLong()) {
            return transfer.put("state", "compensated").put("reason", "insufficient_funds");
        }
        if (amount > PER_TRANSFER_LIMIT && defect != Defect.IGNORES_LIMIT) {
            return transfer.put("state", "compensated").put("reason", "limit_exceeded");
        }
        addToAccount(line.path("payer"), "balance", -amount - fee);
        addToAccount(line.path("payer"), "held", amount + fee);
        return transfer.put("state", "held").put("fee", fee);
    }

    private ObjectNode releaseHold(ObjectNode transfer, String reason) {
        if (!transfer.path("state").asText().equals("held")) {
            return transfer;
        }
        long held = transfer.path("amount").asLong() + transfer.path("fee").asLong();
        addToAccount(transfer.path("payer"), "balance", held);
        addToAccount(transfer.path("payer"), "held", -held);
        return addStep(transfer, "release", getLogTime())
                .put("state", "compensated")
                .put("reason", reason)
                .put("fee", 0);
    }

    private ObjectNode rejectHold(ObjectNode transfer) {
        return transfer.path("state").asText().equals("completed")
                ? createError(409, "invalid_state")
                : releaseHold(transfer, "rejected");
    }

    private ObjectNode settleHold(ObjectNode transfer, long partialAmount) {
        if (!transfer.path("state").asText().equals("held")
                || !accounts.containsKey(transfer.path("payee").asLong())) {
            return releaseHold(transfer, "payee_not_found");
        }
        releaseHold(transfer, null);
        long captured = partialAmount == 0 ? transfer.path("amount").asLong() : partialAmount;
        long fee = computeFee(captured);
        addToAccount(transfer.path("payer"), "balance", -captured - fee);
        addToAccount(transfer.path("payee"), "balance", captured);
        collectedFees += fee;
        return transfer.put("state", "completed")
                .put("captured_amount", captured)
                .put("fee", fee);
    }

    private static boolean isFloodRequest(JsonNode line) {
        return line.path("op").asText().equals("list_entries")
                || line.path("id").asLong() > Integer.MAX_VALUE
                || line.path("timeout_ms").asLong() > Integer.MAX_VALUE;
    }

    private ObjectNode expireIfDue(ObjectNode transfer) {
        if (transfer == null || !transfer.path("state").asText().equals("held")) {
            return transfer;
        }
        Instant deadline = Instant.parse(transfer.at("/steps/0/time").asText())
                .plusMillis(transfer.path("timeout_ms").asLong());
        if (getLogTime().isBefore(deadline)) {
            return transfer;
        }
        releaseHold(transfer, "expired");
        return defect == Defect.RELEASES_HOLD_LATE
                ? addStep(transfer, "release", deadline.plus(LATE_DURATION))
                : transfer;
    }

    private Instant getLogTime() {
        return defect == Defect.NEVER_EXPIRES_HOLD ? frozenTime : Instant.now();
    }

    private static ObjectNode addStep(ObjectNode transfer, String name, Instant time) {
        transfer.withArrayProperty("steps").addObject().put("name", name).put("time", time.toString());
        return transfer;
    }

    private long computeFee(long amount) {
        return 2 + (defect == Defect.WRONG_FEE ? amount / 400 : (amount + 200) / 400);
    }

    private void addToAccount(JsonNode accountId, String field, long amount) {
        ObjectNode account = accounts.get(accountId.asLong());
        account.put(field, account.path(field).asLong() + amount)
                .put("sequence", account.path("sequence").asLong() + 1);
    }
}
