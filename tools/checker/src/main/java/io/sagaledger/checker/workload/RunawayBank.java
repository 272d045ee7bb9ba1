package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.Json;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A participant that floods a cluster with valid requests. They are counted, and are not part of the history. */
public final class RunawayBank {
    /** The operations of a flood, by their names in a batch. */
    public enum Flood {
        CREATE_HOLD,
        CREATE_ACCOUNT,
        LIST_HOLDS
    }

    /** ISO 4217 reserves this code for tests. */
    private static final String CURRENCY = "XTS";

    private static final String LONGEST_REFERENCE = Character.toString(0x1F4B6).repeat(255);
    private static final Map<String, String> LARGEST_METADATA = Map.of("note", "\"".repeat(2_044));
    private static final int MAX_KEY_LENGTH = 255;
    private static final int MAX_HOLD_PAGE_SIZE = 200;
    private static final Duration MAX_HOLD_TIMEOUT = Duration.ofDays(90);
    private static final int LINES_PER_BATCH = 200;

    /** Their results are about 20 MB. */
    private static final int PAGES_PER_BATCH = 40;

    private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);
    private static final long OPENING_BALANCE = 1_000_000_000;
    private static final long MIN_ACCOUNT_ID = 1L << 52;

    private record Outcome(Flood flood, String code) {}

    private final HttpApi api;
    private final Provisioner operator;
    private final Random random = new Random();
    private final long firstPayer = random.nextLong(MIN_ACCOUNT_ID, MIN_ACCOUNT_ID + MIN_ACCOUNT_ID / 2);
    private final String name = "runaway-" + firstPayer;
    private final int payerCount;
    private final String token;
    private final AtomicLong lastNumber = new AtomicLong();
    private final Map<Outcome, Long> counts = new ConcurrentHashMap<>();
    private final AtomicLong unknownHoldCount = new AtomicLong();
    private final List<Thread> senders = new ArrayList<>();
    private volatile boolean stopped;

    /** Creates the participant, with 2 to 1,000 funded accounts. */
    public RunawayBank(HttpApi api, int payerCount) throws IOException, InterruptedException {
        this.api = api;
        this.payerCount = payerCount;
        operator = new Provisioner(api);
        operator.sendRequest("PUT", getPath(), Map.of());
        token = operator.sendRequest("POST", getPath() + "/tokens", Map.of())
                .path("token")
                .asText();
        for (long id = firstPayer; id < firstPayer + payerCount; id++) {
            operator.sendRequest(
                    "POST",
                    "/v1/accounts",
                    Map.of("id", id, "currency", CURRENCY, "participant", name, "opening_balance", OPENING_BALANCE));
        }
    }

    public void putQuotas(Map<String, Integer> quotas) throws IOException, InterruptedException {
        operator.sendRequest("PUT", getPath(), Map.of("quotas", quotas));
    }

    /** Starts one more connection for each of {@code floods}. */
    public void startFloods(Flood... floods) {
        stopped = false;
        for (Flood flood : floods) {
            senders.add(Thread.startVirtualThread(() -> sendBatches(flood)));
        }
    }

    /** Returns when the last batch has its results. */
    public void stopFloods() throws InterruptedException {
        stopped = true;
        for (Thread sender : senders) {
            sender.join();
        }
        senders.clear();
    }

    public long getSuccessCount(Flood flood) {
        return getErrorCount(flood, "");
    }

    public long getErrorCount(Flood flood, String code) {
        return counts.getOrDefault(new Outcome(flood, code), 0L);
    }

    /** Returns the number of open holds after a flood. Throws unless they are the admitted ones, so a refused hold must have no effect. */
    public long verifyOpenHolds() throws IOException, InterruptedException {
        long heldAmount = readHeldAmount();
        long admittedCount = getSuccessCount(Flood.CREATE_HOLD);
        if (heldAmount < admittedCount || heldAmount > admittedCount + unknownHoldCount.get()) {
            throw new IOException(
                    "participant=%s has held=%d after admitted_count=%d and unknown_count=%d holds of amount=1"
                            .formatted(name, heldAmount, admittedCount, unknownHoldCount.get()));
        }
        return heldAmount;
    }

    /** Releases the holds as the operator, and throws if one remains. */
    public void releaseHolds() throws IOException, InterruptedException {
        putQuotas(Map.of("open_sagas", 0));
        operator.sendRequest("POST", getPath() + "/holds/release", Map.of());
        long heldAmount = readHeldAmount();
        if (heldAmount != 0) {
            throw new IOException(
                    "participant=%s has held=%d after the release of its holds".formatted(name, heldAmount));
        }
    }

    private long readHeldAmount() throws IOException, InterruptedException {
        String ids = LongStream.range(firstPayer, firstPayer + payerCount)
                .mapToObj(Long::toString)
                .collect(Collectors.joining(","));
        return operator.sendRequest("GET", "/v1/accounts?ids=" + ids, Map.of())
                .path("accounts")
                .valueStream()
                .mapToLong(account -> account.path("held").asLong())
                .sum();
    }

    private String getPath() {
        return "/v1/participants/" + name;
    }

    private void sendBatches(Flood flood) {
        try {
            while (!stopped) {
                long definiteCount = sendBatch(flood);
                unknownHoldCount.addAndGet(flood == Flood.CREATE_HOLD ? LINES_PER_BATCH - definiteCount : 0);
                Thread.sleep(BATCH_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns how many lines have a known outcome. */
    private long sendBatch(Flood flood) throws InterruptedException {
        String lines = Stream.generate(() -> createLine(flood) + "\n")
                .limit(flood == Flood.LIST_HOLDS ? PAGES_PER_BATCH : LINES_PER_BATCH)
                .collect(Collectors.joining());
        long definiteCount = 0;
        try {
            HttpResponse<String> response = api.sendRequest(
                    api.createRequest(api.chooseNode(random), Caller.OPERATOR, "POST", "/v1/batch", lines)
                            .setHeader("Authorization", "Bearer " + token),
                    HttpApi.REQUEST_TIMEOUT);
            if (response.statusCode() != 200) {
                return hasKnownOutcome(response.statusCode()) ? LINES_PER_BATCH : 0;
            }
            for (String line : response.body().lines().toList()) {
                JsonNode result = Json.MAPPER.readTree(line);
                counts.merge(new Outcome(flood, result.path("body").path("code").asText()), 1L, Long::sum);
                definiteCount += hasKnownOutcome(result.path("status").asInt()) ? 1 : 0;
            }
        } catch (IOException _) {
            // The outcome of the remaining lines is unknown.
        }
        return definiteCount;
    }

    private static boolean hasKnownOutcome(int status) {
        return status != 500 && status != 504;
    }

    private ObjectNode createLine(Flood flood) {
        long number = lastNumber.incrementAndGet();
        ObjectNode line = Json.MAPPER.createObjectNode().put("op", flood.name().toLowerCase(Locale.ROOT));
        return switch (flood) {
            case CREATE_HOLD ->
                line.put("key", ("%0" + MAX_KEY_LENGTH + "d").formatted(number))
                        .put("payer", firstPayer + number % payerCount)
                        .put("payee", firstPayer + (number + 1) % payerCount)
                        .put("amount", 1)
                        .put("timeout_ms", MAX_HOLD_TIMEOUT.toMillis())
                        .put("reference", LONGEST_REFERENCE)
                        .putPOJO("metadata", number % 8 == 0 ? LARGEST_METADATA : null);
            case CREATE_ACCOUNT -> {
                line.putObject("limits").put("daily", number);
                yield line.put("id", firstPayer + payerCount + number).put("currency", CURRENCY);
            }
            case LIST_HOLDS -> line.put("limit", MAX_HOLD_PAGE_SIZE);
        };
    }
}
