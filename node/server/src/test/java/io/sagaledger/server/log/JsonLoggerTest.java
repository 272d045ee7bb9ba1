package io.sagaledger.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JsonLoggerTest {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final ByteArrayOutputStream target = new ByteArrayOutputStream();
    private final LogOutput output =
            LogOutput.start(new PrintStream(target, false, StandardCharsets.US_ASCII), LogFormat.JSON);
    private final PrintStream stream = new PrintStream(output, true, StandardCharsets.US_ASCII);
    private final Logger logger = new JsonLogger("test", () -> stream);

    @Test
    void keepsUserTextAndStackTraceInsideOneEvent() throws IOException {
        String key = "\"}\r\n{\"level\":\"ERROR\"} \\ {} \u001b[31m Zürich";

        logger.debug("disabled");
        logger.warn("key={} count={}", key, 7, new IOException(key));

        assertThat(readEvents()).singleElement().satisfies(event -> {
            assertThat(Instant.parse(event.get("time").asText())).isBeforeOrEqualTo(Instant.now());
            assertThat(event.get("level").asText()).isEqualTo("WARN");
            assertThat(event.get("message").asText()).isEqualTo("key=" + key + " count=7");
            assertThat(event.get("stack_trace").asText()).contains(key, "JsonLoggerTest.java");
        });
    }

    @Test
    void dropsWholeEventsWhileTheOutputBlocks() throws IOException {
        // Longer than the buffers of PrintStream.
        String message = "x".repeat(100_000);

        // Every write to the target takes its monitor.
        synchronized (target) {
            for (int index = 0; index < 50; index++) {
                logger.info(message);
            }
        }

        List<JsonNode> events = readEvents();
        assertThat(events).hasSizeBetween(10, 30).allMatch(event -> event.has("message"));
        assertThat(events.getLast().get("message").asText()).contains("dropped_bytes=");
    }

    private List<JsonNode> readEvents() throws IOException {
        output.awaitWritten(Duration.ofSeconds(30));
        List<JsonNode> events = new ArrayList<>();
        for (String line : target.toString(StandardCharsets.UTF_8).lines().toList()) {
            events.add(JSON.readTree(line));
        }
        return events;
    }
}
