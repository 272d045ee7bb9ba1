package io.sagaledger.checker.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.BankPresence;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.devcluster.ClusterFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the approving bank's messages from one stream per site, and records violations of the protocol. It acknowledges late and at any
 * node, and sometimes disconnects without recording the line that it has read, which the cluster must then send again. It also records
 * each {@link BankPresence}, whichever delivery the bank has.
 */
final class MessagePuller implements AutoCloseable {
    private static final int LINES_PER_DISCONNECT = 100;
    private static final int MAX_ACKNOWLEDGEMENT_DELAY_MILLIS = 400;
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(1);

    /** Faults, a change to push and acknowledgements at failed nodes cause these. */
    private static final Set<String> EXPECTED_ERROR_CODES =
            Set.of("no_quorum", "overloaded", "invalid_state", "acknowledgement_timeout");

    private final HttpApi api;
    private final HistoryFile history;
    private final Random random;
    private final BiConsumer<JsonNode, String> listener;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong messageCount = new AtomicLong();
    private final AtomicLong presenceCount = new AtomicLong();
    private volatile boolean closed;

    private record OpenStream(
            ClusterFile.Node node, String id, AtomicLong recordedSequence, PresenceTracker presence) {}

    /** {@code listener} gets each message with the site of its stream. */
    MessagePuller(HttpApi api, HistoryFile history, Random random, BiConsumer<JsonNode, String> listener) {
        this.api = api;
        this.history = history;
        this.random = random;
        this.listener = listener;
    }

    void startStreams() {
        api.listSites().forEach(site -> threads.execute(() -> followSite(site)));
    }

    long getMessageCount() {
        return messageCount.get();
    }

    long getPresenceCount() {
        return presenceCount.get();
    }

    private void recordPresence(@Nullable BankPresence presence) {
        if (presence != null && !closed) {
            history.appendEvent(presence);
            presenceCount.incrementAndGet();
        }
    }

    private void followSite(String site) {
        try {
            while (!closed) {
                try {
                    readStream(site);
                } catch (JsonProcessingException | RuntimeException exception) {
                    recordViolation(site, exception.toString());
                } catch (IOException _) {
                    // The node has failed.
                }
                Thread.sleep(RecordingClient.RETRY_DELAY);
            }
        } catch (InterruptedException _) {
            // The run has ended.
        }
    }

    private void readStream(String site) throws IOException, InterruptedException {
        ClusterFile.Node node = api.chooseNode(random, site);
        long startMicros = Micros.readClock();
        HttpResponse<InputStream> response = api.sendRequest(
                api.createRequest(node, Caller.APPROVING_BANK, "GET", "/v1/messages", "")
                        .header("Sagaledger-Keep-Alive", "?1"),
                HttpApi.REQUEST_TIMEOUT,
                HttpResponse.BodyHandlers.ofInputStream());
        try (var lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            JsonNode head = readLine(lines, () -> {});
            if (head != null && response.statusCode() != 200) {
                checkProblem(site, head);
                if (head.path("code").asText().equals("invalid_state")) {
                    // The bank's delivery is push, and this process also serves its endpoint.
                    recordPresence(new BankPresence(site, startMicros, Micros.readClock()));
                }
            } else if (head == null || !head.path("site").asText().equals(site)) {
                recordViolation(site, "its first line is " + head);
            } else {
                readMessages(
                        new OpenStream(
                                node,
                                head.path("stream").asText(),
                                new AtomicLong(),
                                new PresenceTracker(site, Micros.readClock())),
                        lines);
            }
        }
    }

    private void readMessages(OpenStream stream, BufferedReader lines) throws IOException {
        String site = stream.node().site();
        AtomicLong recordedSequence = stream.recordedSequence();
        Runnable onRead = () -> recordPresence(stream.presence().recordRead(Micros.readClock()));
        Future<?> acknowledger = threads.submit(() -> sendAcknowledgements(stream));
        try {
            JsonNode line = readLine(lines, onRead);
            for (; line != null && !line.has("error"); line = readLine(lines, onRead)) {
                if (line.path("sequence").asLong() != recordedSequence.get() + 1) {
                    recordViolation(site, "sequence=%d is followed by %s".formatted(recordedSequence.get(), line));
                    return;
                }
                if (random.nextInt(LINES_PER_DISCONNECT) == 0) {
                    return;
                }
                listener.accept(line, site);
                messageCount.incrementAndGet();
                recordedSequence.incrementAndGet();
            }
            if (line == null) {
                recordViolation(site, "it ended without an error line");
            } else {
                checkProblem(site, line.get("error"));
            }
        } finally {
            acknowledger.cancel(true);
        }
    }

    private void sendAcknowledgements(OpenStream stream) {
        try {
            while (!closed) {
                Thread.sleep(random.nextInt(MAX_ACKNOWLEDGEMENT_DELAY_MILLIS));
                long startMicros = Micros.readClock();
                long sequence = stream.recordedSequence().get();
                ClusterFile.Node node = random.nextBoolean() ? api.chooseNode(random) : stream.node();
                // Another node answers before the stream's node has the acknowledgement.
                if (sequence == 0 || (tryAcknowledge(node, stream, sequence) && node.equals(stream.node()))) {
                    stream.presence().recordAcknowledgement(startMicros, Micros.readClock());
                }
            }
        } catch (InterruptedException _) {
            // The stream has ended.
        }
    }

    private boolean tryAcknowledge(ClusterFile.Node node, OpenStream stream, long sequence)
            throws InterruptedException {
        String body = Json.MAPPER
                .createObjectNode()
                .put("stream", stream.id())
                .put("sequence", sequence)
                .toString();
        try {
            HttpResponse<String> response = api.sendRequest(
                    api.createRequest(node, Caller.APPROVING_BANK, "POST", "/v1/messages/acknowledgements", body),
                    ACKNOWLEDGEMENT_TIMEOUT);
            // A node that is being rebuilt may be unable to verify the token.
            if (response.statusCode() != 200 && response.statusCode() != 503) {
                recordViolation(stream.node().site(), "an acknowledgement got " + response.body());
            }
            return response.statusCode() == 200;
        } catch (IOException _) {
            // The next acknowledgement covers this one.
            return false;
        }
    }

    /** Returns null at the regular end of the response. Runs {@code onRead} for each line, also a blank one. */
    private static @Nullable JsonNode readLine(BufferedReader lines, Runnable onRead) throws IOException {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            onRead.run();
            if (!line.isEmpty()) {
                return Json.MAPPER.readTree(line);
            }
        }
        return null;
    }

    private void checkProblem(String site, JsonNode problem) {
        if (!EXPECTED_ERROR_CODES.contains(problem.path("code").asText())) {
            recordViolation(site, "it got " + problem);
        }
    }

    private void recordViolation(String site, String description) {
        if (!closed) {
            history.appendEvent(new RunFailure("message stream at site=%s: %s".formatted(site, description)));
        }
    }

    @Override
    public void close() {
        closed = true;
        threads.shutdownNow();
        threads.close();
    }
}
