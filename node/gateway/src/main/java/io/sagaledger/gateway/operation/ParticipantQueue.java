package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Response;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What one participant uses of one node's gateway, and its fixed limits there. Thread-safe. */
public final class ParticipantQueue {
    static final Response.Problem ALIAS_LOOKUPS_EXCEEDED = new Response.Problem(
            ErrorCode.OVERLOADED, "the caller exceeds this node's participant_alias_lookups_per_s");

    /** A participant's replays, its new events, and its unusable batch lines, each take at most this part of one event loop, on which the others' requests wait. */
    private static final double MAX_LOOP_UTILIZATION = 0.3;

    /** Lets a batch have about 300 invalid lines in a row without a pause. */
    private static final long UNUSABLE_LINE_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Covers the events that accumulate during a change of a shard's owner. */
    private static final long FEED_EVENT_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int ENCODING_NANOS_PER_BYTE = 2;

    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Exceeds the variation between equal loads. */
    private static final double HEAVIER_FACTOR = 1.4;

    private static final int MAX_EVENT_STREAM_COUNT = 32;

    /** Every shard logs a change of the settings, and after a recovery the cluster makes only 16 per second. */
    private static final long SETTINGS_CHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int SETTINGS_CHANGE_BURST_COUNT = 20;

    private static final long ALIAS_LOOKUP_BURST_SECONDS = 10;

    private final ApiException limitExceeded = ApiException.of(
            ErrorCode.OVERLOADED,
            "the caller exceeds this node's participant_operations_per_s, or its share of max_outstanding_operations");

    private final boolean operator;
    private final LongAdder resultCount = new LongAdder();
    private final LongAdder refusalCount = new LongAdder();
    private final AtomicLong pageCpuNanos = new AtomicLong();
    private final AtomicLong replayEndNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong feedEventsEndNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong unusableLinesEndNanos = new AtomicLong(Long.MIN_VALUE);
    private final RateLimit settingsChanges =
            new RateLimit(SETTINGS_CHANGE_INTERVAL_NANOS, SETTINGS_CHANGE_BURST_COUNT);
    private final RateLimit aliasLookups;
    private volatile @Nullable Long refusedAliasCreationNanos;
    private final AtomicInteger eventStreamCount = new AtomicInteger();
    private final AtomicLong waitingBatchBytes = new AtomicLong();
    private final AtomicInteger operationCount = new AtomicInteger();
    private final UpdateWindow fileUpdateWindow = UpdateWindow.createForShardUpdates();
    private final ParticipantQueues node;
    private final long nanosPerOperation;

    /** When the admitted operations would have ended at exactly the configured rate (generic cell rate algorithm). */
    private final AtomicLong theoreticalArrivalNanos = new AtomicLong(Long.MIN_VALUE);

    /** An earlier reading of the clock. What the limits allowed then, they allow now, so most checks need no new one. */
    private volatile long pastNanos;

    ParticipantQueue(ParticipantQueues node, boolean operator, GatewayLimits limits) {
        nanosPerOperation = operator ? 0 : NANOS_PER_SECOND / limits.participantOperationsPerSecond();
        aliasLookups = new RateLimit(
                NANOS_PER_SECOND / limits.participantAliasLookupsPerSecond(),
                ALIAS_LOOKUP_BURST_SECONDS * limits.participantAliasLookupsPerSecond());
        this.node = node;
        pastNanos = node.getNanoTime();
        this.operator = operator;
    }

    /** Returns whether another participant has clearly more operations outstanding, and is therefore the likelier cause of a shard's refusals. */
    boolean isBelowHeaviest() {
        return HEAVIER_FACTOR * operationCount.get() < node.getMaxOutstandingCount();
    }

    /** Records the CPU time of reading and encoding a page. */
    void recordPageTime(long cpuNanos) {
        // Each page has the weight of its time, so that small ones do not hide large ones.
        pageCpuNanos.updateAndGet(
                meanNanos -> meanNanos + (cpuNanos - meanNanos) * cpuNanos / (4 * (meanNanos + cpuNanos) + 1));
    }

    /** Returns how long a replay must wait before it reads its next page. The replays of a participant take turns. */
    public long reserveReplayPage() {
        return reserveLoopTime(replayEndNanos, pageCpuNanos.get());
    }

    /** Charges the encoding of events that the node has read for all streams, unless the participant's streams have used up their time. */
    public boolean tryChargeFeedEvents(long byteCount) {
        if (feedEventsEndNanos.get() > node.getNanoTime() + FEED_EVENT_BURST_NANOS) {
            return false;
        }
        reserveLoopTime(feedEventsEndNanos, ENCODING_NANOS_PER_BYTE * byteCount);
        return true;
    }

    /** Charges a blank or invalid batch line that took {@code cpuNanos}. Returns how long its batch must pause, or 0. */
    public long chargeUnusableLine(long cpuNanos) {
        long backlogNanos = reserveLoopTime(unusableLinesEndNanos, cpuNanos);
        return backlogNanos > UNUSABLE_LINE_BURST_NANOS ? backlogNanos : 0;
    }

    /** Returns the time until the work that was reserved earlier has drained. */
    private long reserveLoopTime(AtomicLong reservedUntilNanos, long cpuNanos) {
        long nowNanos = node.getNanoTime();
        long intervalNanos = (long) (cpuNanos / MAX_LOOP_UTILIZATION);
        return reservedUntilNanos.updateAndGet(endNanos -> Math.max(endNanos, nowNanos) + intervalNanos)
                - intervalNanos
                - nowNanos;
    }

    /** Returns whether the node's configured limits allow another operation. A participant may have as many outstanding as remain free. */
    public boolean hasOperationCapacity() {
        if (hasOperationCapacity(pastNanos)) {
            return true;
        }
        pastNanos = node.getNanoTime();
        return hasOperationCapacity(pastNanos);
    }

    private boolean hasOperationCapacity(long nowNanos) {
        return operationCount.get() < node.getFreeOperationCount()
                && theoreticalArrivalNanos.get() <= nowNanos + NANOS_PER_SECOND - nanosPerOperation;
    }

    /** Counts an operation against the configured limits. Unless its caller has {@code waited} for them, it throws a 429 beyond them. */
    public void acquireOperation(long nowNanos, boolean waited) {
        if (!waited && !hasOperationCapacity(nowNanos)) {
            throw limitExceeded;
        }
        theoreticalArrivalNanos.updateAndGet(previousNanos -> Math.max(previousNanos, nowNanos) + nanosPerOperation);
        operationCount.incrementAndGet();
        node.addOutstandingOperations(1);
    }

    /** Counts a change of the settings, or throws a 429. The operator has no limit. */
    void acquireSettingsChange() {
        if (!operator && !settingsChanges.tryAcquire(node.getNanoTime())) {
            throw ApiException.of(
                    ErrorCode.OVERLOADED, "a participant may change its availability 20 times, and then once per 5 s");
        }
    }

    /** Counts a lookup of an alias, or returns false, so that a participant cannot list the customers of the others by guessing. */
    boolean tryAcquireAliasLookup() {
        return operator || aliasLookups.tryAcquire(node.getNanoTime());
    }

    void recordRefusedAliasCreation() {
        refusedAliasCreationNanos = node.getNanoTime();
    }

    /** Returns whether a quota or the capacity has refused a creation within the period of a burst of lookups. */
    boolean hasRecentRefusedAliasCreation() {
        Long refusalNanos = refusedAliasCreationNanos;
        return refusalNanos != null
                && node.getNanoTime() - refusalNanos < ALIAS_LOOKUP_BURST_SECONDS * NANOS_PER_SECOND;
    }

    public void releaseOperations(int count) {
        operationCount.addAndGet(-count);
        node.addOutstandingOperations(-count);
    }

    /** Counts responses or batch results with the HTTP {@code status}. */
    public void recordResults(int status, int count) {
        resultCount.add(count);
        if (status == ErrorCode.OVERLOADED.getHttpStatus()) {
            refusalCount.add(count);
        }
    }

    public long getResultCount() {
        return resultCount.sum();
    }

    public long getRefusalCount() {
        return refusalCount.sum();
    }

    public int getOutstandingCount() {
        return operationCount.get();
    }

    /** Returns the window for the updates of accounts and aliases in the participant's large batches. */
    public UpdateWindow getFileUpdateWindow() {
        return fileUpdateWindow;
    }

    /** Counts the memory of batches that wait for more of it. */
    public void addWaitingBatchBytes(long delta) {
        waitingBatchBytes.addAndGet(delta);
    }

    public long getWaitingBatchBytes() {
        return waitingBatchBytes.get();
    }

    /** Admits an event stream, or throws a 429. */
    public void acquireEventStream() {
        if (eventStreamCount.incrementAndGet() > MAX_EVENT_STREAM_COUNT) {
            releaseEventStream();
            throw ApiException.of(
                    ErrorCode.OVERLOADED,
                    "the caller has %d event streams open on this node".formatted(MAX_EVENT_STREAM_COUNT));
        }
    }

    public void releaseEventStream() {
        eventStreamCount.decrementAndGet();
    }

    /** Returns how many pages each event stream may read at a time, so that many streams queue no more work than one. */
    public int getMaxEventPageCount() {
        return MAX_EVENT_STREAM_COUNT / Math.clamp(eventStreamCount.get(), 1, MAX_EVENT_STREAM_COUNT);
    }
}
