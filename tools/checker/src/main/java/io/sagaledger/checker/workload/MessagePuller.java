package io.sagaledger.checker.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.checker.history.Caller;
import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Json;
import io.sagaledger.checker.history.RunFailure;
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
 * node, and sometimes disconnects without recording the line that it has read, which the cluster must then send again.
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
    private volatile boolean closed;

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
        HttpResponse<InputStream> response = api.sendRequest(
                api.createRequest(api.chooseNode(random, site), Caller.APPROVING_BANK, "GET", "/v1/messages", ""),
                HttpApi.REQUEST_TIMEOUT,
                HttpResponse.BodyHandlers.ofInputStream());
        try (var lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            JsonNode head = readLine(lines);
            if (head != null && response.statusCode() != 200) {
                checkProblem(site, head);
            } else if (head == null || !head.path("site").asText().equals(site)) {
                recordViolation(site, "its first line is " + head);
            } else {
                readMessages(site, head.path("stream").asText(), lines);
            }
        }
    }

    private void readMessages(String site, String streamId, BufferedReader lines) throws IOException {
        var recordedSequence = new AtomicLong();
        Future<?> acknowledger = threads.submit(() -> sendAcknowledgements(site, streamId, recordedSequence));
        try {
            JsonNode line = readLine(lines);
            for (; line != null && !line.has("error"); line = readLine(lines)) {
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

    private void sendAcknowledgements(String site, String streamId, AtomicLong recordedSequence) {
        try {
            while (!closed) {
                Thread.sleep(random.nextInt(MAX_ACKNOWLEDGEMENT_DELAY_MILLIS));
                if (recordedSequence.get() > 0) {
                    sendAcknowledgement(site, streamId, recordedSequence.get());
                }
            }
        } catch (InterruptedException _) {
            // The stream has ended.
        }
    }

    private void sendAcknowledgement(String site, String streamId, long sequence) throws InterruptedException {
        String body = Json.MAPPER
                .createObjectNode()
                .put("stream", streamId)
                .put("sequence", sequence)
                .toString();
        try {
            HttpResponse<String> response = api.sendRequest(
                    api.createRequest(
                            random.nextBoolean() ? api.chooseNode(random) : api.chooseNode(random, site),
                            Caller.APPROVING_BANK,
                            "POST",
                            "/v1/messages/acknowledgements",
                            body),
                    ACKNOWLEDGEMENT_TIMEOUT);
            // A node that is being rebuilt may be unable to verify the token.
            if (response.statusCode() != 200 && response.statusCode() != 503) {
                recordViolation(site, "an acknowledgement got " + response.body());
            }
        } catch (IOException _) {
            // The next acknowledgement covers this one.
        }
    }

    /** Returns null at the regular end of the response. */
    private static @Nullable JsonNode readLine(BufferedReader lines) throws IOException {
        String line = lines.readLine();
        while (line != null && line.isEmpty()) {
            line = lines.readLine();
        }
        return line == null ? null : Json.MAPPER.readTree(line);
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
