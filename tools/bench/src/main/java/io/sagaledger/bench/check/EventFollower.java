package io.sagaledger.bench.check;

import com.carrotsearch.hppc.LongHashSet;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.Unpooled;
import io.sagaledger.bench.client.JsonLineReader;
import io.sagaledger.bench.client.NameTable;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.ResultParser;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.NodeHealth;
import io.sagaledger.bench.metrics.LatencyKind;
import io.sagaledger.bench.metrics.LatencySummary;
import io.sagaledger.bench.metrics.Metrics;
import io.sagaledger.bench.metrics.ViolationLog;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.HttpsURLConnection;

/** Follows {@code /v1/events} during the run, resuming at another site after a failure, and finds gaps in it. */
public final class EventFollower implements AutoCloseable {
    private enum Field {
        OTHER,
        TRANSFER,
        CURSOR
    }

    private static final NameTable<Field> FIELDS = new NameTable<>(Field.OTHER);
    private static final int READ_BUFFER_BYTES = 64 << 10;
    private static final int READ_TIMEOUT_MILLIS = 2000;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    /** After the load, a stream that has had no new event for this long has caught up. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);
    /** Parsing a time costs more than the rest of an event, so the lag is sampled. */
    private static final int EVENTS_PER_LAG_SAMPLE = 16;

    /**
     * What the follower received.
     *
     * @param lagMs from a transfer's last step until its event arrived, for transfers that finished after the warm-up
     */
    public record Summary(long eventCount, long resumeCount, LatencySummary lagMs) {}

    private final ClusterAccess cluster;
    private final NodeHealth health;
    private final ViolationLog violationLog;
    private final LongHashSet idHashes = new LongHashSet();
    private final Metrics lagMetrics = new Metrics();
    private final AtomicLong eventCount = new AtomicLong();
    private final Thread thread =
            Thread.ofPlatform().daemon().name("bench-events").unstarted(this::followEvents);
    private Instant measurementStart = Instant.MAX;
    private String cursor = "";
    private int connectionCount;

    public EventFollower(ClusterAccess cluster, NodeHealth health, ViolationLog violationLog) {
        this.cluster = cluster;
        this.health = health;
        this.violationLog = violationLog;
    }

    public void startFollowing(String startCursor, Instant warmupEnd) {
        cursor = startCursor;
        measurementStart = warmupEnd;
        thread.start();
    }

    /** Waits until the stream has caught up, or {@code timeout} passes on a cluster that other clients keep busy. */
    public Summary stopFollowing(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long previousCount;
        do {
            previousCount = eventCount.get();
            Thread.sleep(IDLE_INTERVAL);
        } while (eventCount.get() != previousCount && System.nanoTime() < deadlineNanos);
        close();
        thread.join();
        return new Summary(eventCount.get(), connectionCount - 1, lagMetrics.summarizeLatency(LatencyKind.READ));
    }

    /** Checks that a transfer that was terminal before {@link #stopFollowing} was in the stream. */
    public void checkDelivered(ExpectedSaga expected, Result lookup) {
        if (expected.outcome().observation().isTerminal() && !idHashes.contains(hashId(lookup.transferId))) {
            violationLog.addViolation("the event stream omitted the terminal transfer " + lookup);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void followEvents() {
        try {
            while (!Thread.currentThread().isInterrupted()) {
                List<Node> siteNodes = cluster.getSites()
                        .get(connectionCount++ % cluster.getSites().size());
                Node node =
                        siteNodes.stream().filter(health::isReady).findFirst().orElse(siteNodes.getFirst());
                try {
                    readFromNode(node);
                } catch (IOException _) {
                    // A failed or silent node is expected under faults. The cursor resumes the stream at the next site.
                }
                Thread.sleep(RETRY_DELAY);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void readFromNode(Node node) throws IOException {
        String query = "?cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8);
        // HttpClient has no timeout between two reads of a body, which is what detects a paused node.
        var connection = (HttpURLConnection)
                node.url().resolve("/v1/events" + query).toURL().openConnection();
        if (connection instanceof HttpsURLConnection tlsConnection) {
            tlsConnection.setSSLSocketFactory(cluster.getJdkSslContext().getSocketFactory());
        }
        connection.setConnectTimeout(READ_TIMEOUT_MILLIS);
        connection.setReadTimeout(READ_TIMEOUT_MILLIS);
        connection.setRequestProperty("Authorization", "Bearer " + cluster.getOperatorToken());
        try {
            readEvents(connection.getInputStream());
        } finally {
            connection.disconnect();
        }
    }

    void readEvents(InputStream input) throws IOException {
        var reader = new JsonLineReader();
        byte[] bytes = new byte[READ_BUFFER_BYTES];
        for (int byteCount = input.read(bytes);
                byteCount >= 0 && !Thread.currentThread().isInterrupted();
                byteCount = input.read(bytes)) {
            reader.appendBytes(Unpooled.wrappedBuffer(bytes, 0, byteCount));
            while (reader.hasNextLine()) {
                readEvent(reader);
            }
        }
    }

    private void readEvent(JsonLineReader reader) throws IOException {
        for (boolean hasField = reader.startObject(); hasField; hasField = reader.continueObject()) {
            switch (reader.readFieldName(FIELDS)) {
                case TRANSFER -> readTransfer(reader);
                case CURSOR -> cursor = reader.readString();
                case OTHER -> reader.skipValue();
            }
        }
    }

    private void readTransfer(JsonLineReader reader) throws IOException {
        var transfer = new Result();
        ResultParser.readBody(reader, transfer);
        if (!transfer.state.isTerminal()) {
            violationLog.addViolation("the event stream contains the non-terminal transfer " + transfer);
        }
        // Events after the last cursor line repeat when the stream resumes.
        if (idHashes.add(hashId(transfer.transferId))
                && eventCount.incrementAndGet() % EVENTS_PER_LAG_SAMPLE == 0
                && !transfer.lastStepTime.isEmpty()) {
            Instant finishTime = Instant.parse(transfer.lastStepTime);
            if (finishTime.isAfter(measurementStart)) {
                lagMetrics.recordLatency(
                        LatencyKind.READ,
                        Duration.between(finishTime, Instant.now()).toNanos());
            }
        }
    }

    private static long hashId(String transferId) {
        return Hashing.komihash5_0().hashCharsToLong(transferId);
    }
}
