package io.sagaledger.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.StreamDelivery;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A recording approval endpoint, which also answers pulled messages. It answers every epoch, also an old one, and gives each new owner the opposite verdict
 * of the previous one, so that a verdict that is not fenced changes the outcome.
 */
final class ApprovalEndpoint implements AutoCloseable {
    private static final Pattern SIGNATURE = Pattern.compile("t=(\\d+),v1=(\\p{XDigit}+)");
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final int APPROVED_PERCENT = 75;
    private static final int LATE_PERCENT = 40;
    private static final long NOTICE_TIMEOUT_MICROS = 30 * Micros.PER_SECOND;
    /** Keeps answers in flight when a fault starts. */
    private static final int MAX_RESPONSE_DELAY_MILLIS = 400;
    /** Longer than a takeover, so that verdicts of the old epoch reach the new owner. */
    private static final int MAX_VERDICT_DELAY_MILLIS = 4_000;

    private final HttpApi api;
    private final HistoryFile history;
    private final RecordingClient client;
    private final Random random;
    private final HttpServer server;
    private final TaskGroup tasks;
    private final ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, NavigableMap<Long, Boolean>> verdictsByRequest = new HashMap<>();
    /** By the id of each transfer whose credit was asked for or whose outcome has arrived, whether the outcome has. */
    private final Map<String, Boolean> outcomeReceivedById = new ConcurrentHashMap<>();

    private volatile String signingSecret = "";

    ApprovalEndpoint(String host, HttpApi api, HistoryFile history, Random random) throws IOException {
        this.api = api;
        this.history = history;
        this.random = random;
        client = new RecordingClient(api, history, false);
        tasks = new TaskGroup(history);
        server = HttpServer.create(new InetSocketAddress(host, 0), 0);
        server.createContext("/", this::handlePost);
        server.setExecutor(handlers);
        server.start();
    }

    String getUrl() {
        return "http://%s:%d/"
                .formatted(
                        server.getAddress().getHostString(), server.getAddress().getPort());
    }

    /** Serves {@code path} by {@code handler}, and returns its URL. */
    String addHandler(String path, HttpHandler handler) {
        server.createContext("/" + path, handler);
        return getUrl() + path;
    }

    void setSigningSecret(String secret) {
        signingSecret = secret;
    }

    /** Waits for the notices that are still due. The checks report those that do not arrive. */
    void awaitOutcomeNotices() throws InterruptedException {
        long deadlineMicros = Micros.readClock() + NOTICE_TIMEOUT_MICROS;
        while (outcomeReceivedById.containsValue(false) && Micros.readClock() < deadlineMicros) {
            Thread.sleep(RecordingClient.RETRY_DELAY);
        }
    }

    private void handlePost(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = readBody(exchange);
            boolean signatureValid = isSignatureValid(
                    String.valueOf(exchange.getRequestHeaders().getFirst("Sagaledger-Signature")), body);
            StringBuilder answers = new StringBuilder();
            for (String line : body.lines().toList()) {
                answers.append(handleLine(Json.MAPPER.readTree(line), signatureValid, false));
            }
            Thread.sleep(random.nextInt(MAX_RESPONSE_DELAY_MILLIS));
            sendAnswers(exchange, answers.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    static String readBody(HttpExchange exchange) throws IOException {
        return new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    }

    static void sendAnswers(HttpExchange exchange, String answers) throws IOException {
        try (exchange) {
            byte[] response = answers.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, response.length == 0 ? -1 : response.length);
            exchange.getResponseBody().write(response);
        }
    }

    static String formatVerdict(String transferId, String verdict) {
        return Json.MAPPER.createObjectNode().put("transfer_id", transferId).put("verdict", verdict) + "\n";
    }

    /** A pulled message has no signature and no response. */
    void handlePulledMessage(JsonNode line, String streamSite) {
        history.appendEvent(new StreamDelivery(
                Micros.readClock(), streamSite, line.path("transfer_id").asText()));
        handleLine(line, true, true);
    }

    private String handleLine(JsonNode line, boolean signatureValid, boolean pulled) {
        String type = line.path("type").asText();
        String transferId = line.path("transfer_id").asText();
        long epoch = line.path("epoch").asLong();
        String verdict = type.startsWith("approve") ? issueVerdict(type, transferId, epoch, pulled) : "";
        history.appendEvent(new ApprovalCall(
                Micros.readClock(), type, transferId, epoch, line.path("site").asText(), signatureValid, verdict));
        if (!type.equals("approve")) {
            outcomeReceivedById.merge(transferId, verdict.isEmpty(), Boolean::logicalOr);
        }
        if (type.equals("credited")) {
            tasks.startTask(() -> new SettlementReader(api, history, client, random)
                    .readEffects(
                            transferId,
                            line.path("payer").asLong(),
                            line.path("payee").asLong()));
        }
        return verdict.isEmpty() ? "" : formatVerdict(transferId, verdict);
    }

    private String issueVerdict(String type, String transferId, long epoch, boolean pulled) {
        boolean approved = decideApproval(type + " " + transferId, epoch);
        boolean late = random.nextInt(100) < LATE_PERCENT;
        if (!late && !pulled) {
            return approved ? "approved" : "declined";
        }
        Request verdict = Request.create(Operation.VERDICT)
                .withCaller(Caller.APPROVING_BANK)
                .withTransferId(transferId)
                .withField("type", type)
                .withField("approved", approved)
                .withField("epoch", epoch);
        tasks.startTask(() -> {
            Thread.sleep(random.nextInt(late ? MAX_VERDICT_DELAY_MILLIS : MAX_RESPONSE_DELAY_MILLIS));
            client.sendWithRetries(verdict, () -> api.chooseNode(random));
        });
        return "pending";
    }

    private synchronized boolean decideApproval(String requestId, long epoch) {
        NavigableMap<Long, Boolean> verdicts = verdictsByRequest.computeIfAbsent(requestId, _ -> new TreeMap<>());
        return verdicts.computeIfAbsent(
                epoch,
                _ -> verdicts.isEmpty()
                        ? random.nextInt(100) < APPROVED_PERCENT
                        : !verdicts.lastEntry().getValue());
    }

    private boolean isSignatureValid(String header, String body) {
        Matcher fields = SIGNATURE.matcher(header);
        if (!fields.matches()) {
            return false;
        }
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(signingSecret.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
            byte[] expected = mac.doFinal((fields.group(1) + "." + body).getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(expected).equals(fields.group(2));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public void close() {
        server.stop(0);
        handlers.close();
        tasks.close();
    }
}
