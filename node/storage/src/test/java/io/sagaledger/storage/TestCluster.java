package io.sagaledger.storage;

import io.sagaledger.replica.machine.HistoryRecord;
import io.sagaledger.replica.machine.RecordTimeReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Storage nodes on one seeded event loop, with random task delays and a network that can lose and duplicate frames. */
final class TestCluster {
    static final String CLUSTER_ID = "test";

    private static final long TICK_NANOS = Duration.ofMillis(20).toNanos();
    private static final long TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();
    private static final int MAX_TASK_DELAY_NANOS = 1_000_000;
    private static final int NETWORK_DELAY_NANOS = 40_000_000;

    private record Event(long timeNanos, Runnable action) {}

    final Random random;
    final List<TestNode> nodes = new ArrayList<>();
    double lossProbability;
    double duplicationProbability;

    /** The transmission time per byte of each node's link. Unless it is 0, frames arrive in order. */
    long nanosPerByte;

    long sentBytes;
    long nowNanos;

    /** The log time of new records and checkpoints. */
    long logTimeMillis;

    private final Map<ByteBuffer, Long> timesByContent = new HashMap<>();

    private final Map<Integer, Long> linkBusyUntilNanosByNode = new HashMap<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));

    TestCluster(long seed, int nodeCount) throws IOException {
        random = new Random(seed);
        for (int id = 0; id < nodeCount; id++) {
            TestNode node = new TestNode(this, id);
            NodeStorage.formatDirectory(CLUSTER_ID, id, node.disk, node);
            nodes.add(node);
            node.restartProcess();
        }
    }

    /** Dates the records with {@code content} at its first use. A short content is not unique, so its records have no time. */
    void recordTime(byte[] content) {
        if (content.length >= Long.BYTES) {
            timesByContent.putIfAbsent(ByteBuffer.wrap(content), logTimeMillis);
        }
    }

    long readTimeMillis(HistoryRecord record) {
        return timesByContent.getOrDefault(
                ByteBuffer.wrap(TestReplica.getBytes(record.content())), RecordTimeReader.NO_TIME);
    }

    void scheduleTask(Runnable task) {
        scheduleTask(Duration.ZERO, task);
    }

    void scheduleTask(Duration delay, Runnable task) {
        events.add(new Event(nowNanos + delay.toNanos() + random.nextInt(MAX_TASK_DELAY_NANOS), task));
    }

    void sendFrame(int sourceNode, int destinationNode, byte[] frame) {
        sentBytes += frame.length;
        do {
            if (random.nextDouble() >= lossProbability) {
                long arrivalNanos = computeArrivalNanos(sourceNode, frame.length);
                events.add(new Event(
                        arrivalNanos, () -> nodes.get(destinationNode).storage.onFrame(sourceNode, frame)));
            }
        } while (random.nextDouble() < duplicationProbability);
    }

    private long computeArrivalNanos(int sourceNode, int frameBytes) {
        if (nanosPerByte == 0) {
            return nowNanos + random.nextInt(NETWORK_DELAY_NANOS, 2 * NETWORK_DELAY_NANOS);
        }
        long endNanos =
                Math.max(nowNanos, linkBusyUntilNanosByNode.getOrDefault(sourceNode, 0L)) + frameBytes * nanosPerByte;
        linkBusyUntilNanosByNode.put(sourceNode, endNanos);
        return endNanos + NETWORK_DELAY_NANOS;
    }

    /** Runs all tasks and frames, but no timers. */
    void drainEvents() {
        while (!events.isEmpty()) {
            runNextEvent();
        }
    }

    void runFor(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        runUntil(() -> nowNanos >= endNanos);
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineNanos = nowNanos + TIMEOUT_NANOS;
        while (!condition.getAsBoolean()) {
            if (nowNanos > deadlineNanos) {
                throw new AssertionError("condition not met within the simulated timeout");
            }
            long tickNanos = (nowNanos / TICK_NANOS + 1) * TICK_NANOS;
            if (!events.isEmpty() && events.peek().timeNanos() < tickNanos) {
                runNextEvent();
            } else {
                nowNanos = tickNanos;
                nodes.forEach(node -> node.storage.onTick());
            }
        }
    }

    private void runNextEvent() {
        Event event = events.remove();
        nowNanos = event.timeNanos();
        event.action().run();
    }
}
