package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.GatewayLimits;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.replica.machine.WorkClass;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The work of one participant at one node. The queue is virtual: it holds the cost of what was admitted, and drains at the participant's
 * share of the cluster. Work that finds it too long waits in its connection or is refused. Without a limit it only counts. Thread-safe.
 */
public final class ParticipantQueue {
    /** The cost of a write without its input bytes, which cost 1 each. Every replica applies and stores it. */
    public static final int WRITE_COST = 1_024;

    /** An expected verdict is charged for its input beyond this. */
    private static final int MAX_VERDICT_BYTES = 256;

    private static final int SHARD_READ_COST = WRITE_COST / 4;
    private static final int RECORD_COST = WRITE_COST / 16;

    /** A write takes about 40 us on all replicas together. */
    private static final int CPU_NANOS_PER_COST = 40;

    /** A participant's replays, its new events, and its unusable batch lines, each take at most this part of one event loop, on which the others' requests wait. */
    private static final double MAX_LOOP_UTILIZATION = 0.3;

    /** Lets a batch have about 300 invalid lines in a row without a pause. */
    private static final long UNUSABLE_LINE_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Covers the events that accumulate during a change of a shard's owner. */
    private static final long FEED_EVENT_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int ENCODING_NANOS_PER_BYTE = 2;

    /** How long an unused share is saved, and how far interactive work may run ahead of files, which gives it priority over them. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How far decisions, which finish admitted work, may run ahead of the share. */
    private static final long DECISION_BURST_NANOS = 3 * BURST_NANOS;

    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Bounds the burst of decisions that a participant can save up by leaving requests unanswered. */
    private static final int MAX_EXPECTED_VERDICT_COUNT = 100_000;

    /** Further small batches would take the memory that these need to run, and the participant would then finish nothing. */
    private static final int MAX_STALLED_BATCH_COUNT = 64;

    private static final int MAX_EVENT_STREAM_COUNT = 32;

    /** Every shard logs a change of the settings, and after a recovery the cluster makes only 16 per second. */
    private static final long SETTINGS_CHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int SETTINGS_CHANGE_BURST_COUNT = 20;

    private static final long ALIAS_LOOKUP_BURST_SECONDS = 10;

    private final ApiException limitExceeded = ApiException.of(
            ErrorCode.OVERLOADED,
            "the caller exceeds this node's participant_operations_per_s, or its share of max_outstanding_operations");

    /** How work arrives, which decides whether it can wait. */
    public enum Source {
        /** A large batch with a declared length, or a replay of events. It is never refused. */
        FILE,
        /** A batch of a few lines with a declared length. It waits like a file, but is interactive work. */
        SMALL_BATCH,
        /** A batch of unknown length. It waits like a file after {@link #setStreamsWaiting}. */
        STREAM,
        SINGLE_REQUEST
    }

    public enum Outcome {
        ADMITTED,
        DELAYED,
        REFUSED
    }

    private final boolean operator;
    private final LongAdder usedCost = new LongAdder();

    /** The outcomes under a limit since the last {@link #takeOfferedFactor}. */
    private final LongAdder admittedCount = new LongAdder();

    private final LongAdder delayedCount = new LongAdder();
    private final LongAdder refusedCount = new LongAdder();

    private final LongAdder resultCount = new LongAdder();
    private final LongAdder refusalCount = new LongAdder();
    private final AtomicLong drainedAtNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong pageCpuNanos = new AtomicLong();
    private final AtomicLong replayEndNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong feedEventsEndNanos = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong unusableLinesEndNanos = new AtomicLong(Long.MIN_VALUE);
    private final RateLimit settingsChanges =
            new RateLimit(SETTINGS_CHANGE_INTERVAL_NANOS, SETTINGS_CHANGE_BURST_COUNT);
    private final RateLimit aliasLookups;
    private final AtomicInteger eventStreamCount = new AtomicInteger();
    private final AtomicInteger expectedVerdictCount = new AtomicInteger();
    private final AtomicInteger stalledBatchCount = new AtomicInteger();
    private final AtomicInteger operationCount = new AtomicInteger();
    private final ParticipantQueues node;
    private final long nanosPerOperation;

    /** When the admitted operations would have ended at exactly the configured rate (generic cell rate algorithm). */
    private final AtomicLong theoreticalArrivalNanos = new AtomicLong(Long.MIN_VALUE);

    /** 0 without a limit. */
    private volatile double nanosPerCost;

    /** An earlier reading of the clock. What the limits allowed then, they allow now, so most checks need no new one. */
    private volatile long pastNanos;

    private volatile boolean throttled;
    private volatile boolean streamsWaiting;
    private volatile boolean belowHeaviest;

    ParticipantQueue(ParticipantQueues node, boolean operator, GatewayLimits limits) {
        nanosPerOperation = operator ? 0 : NANOS_PER_SECOND / limits.participantOperationsPerSecond();
        aliasLookups = new RateLimit(
                NANOS_PER_SECOND / limits.participantAliasLookupsPerSecond(),
                ALIAS_LOOKUP_BURST_SECONDS * limits.participantAliasLookupsPerSecond());
        this.node = node;
        pastNanos = node.getNanoTime();
        this.operator = operator;
    }

    /** Decides whether an operation starts now, and charges a write that does. A read is charged by {@link #chargeRead}. */
    public Outcome admitOperation(WorkClass workClass, int inputBytes, Source source) {
        if (workClass == WorkClass.DECISION && expectedVerdictCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            addCost(Math.max(0, inputBytes - MAX_VERDICT_BYTES));
            return Outcome.ADMITTED;
        }
        Outcome outcome = checkBacklog(workClass, source);
        if (outcome == Outcome.ADMITTED && workClass.isWrite()) {
            addCost(WRITE_COST + inputBytes);
        }
        return outcome;
    }

    /**
     * Exempts one decision from the share for each approval request that this node has written to the participant's streams. The payers
     * have been charged for those payments, which would expire if the payee's share delayed its verdicts.
     */
    public void expectVerdicts(int requestCount) {
        expectedVerdictCount.updateAndGet(count -> Math.min(MAX_EXPECTED_VERDICT_COUNT, count + requestCount));
    }

    /** Decides like {@link #admitOperation}, but charges nothing. */
    public Outcome checkBacklog(WorkClass workClass, Source source) {
        if (nanosPerCost == 0 || isExempt(workClass)) {
            return Outcome.ADMITTED;
        }
        long backlogNanos = drainedAtNanos.get() - node.getNanoTime();
        if (backlogNanos > 0 && !throttled) {
            throttled = true;
        }
        if (backlogNanos <= getMaxBacklogNanos(workClass, source)) {
            admittedCount.increment();
            return Outcome.ADMITTED;
        }
        if (canWait(source)) {
            delayedCount.increment();
            return Outcome.DELAYED;
        }
        refusedCount.increment();
        return Outcome.REFUSED;
    }

    /** An operator must reach an overloaded cluster. */
    private boolean isExempt(WorkClass workClass) {
        return operator
                && (workClass == WorkClass.CONTROL_READ
                        || workClass == WorkClass.CONTROL_WRITE
                        || workClass == WorkClass.CONTROL_CUT);
    }

    private long getMaxBacklogNanos(WorkClass workClass, Source source) {
        if (source == Source.FILE) {
            return 0;
        }
        if (workClass == WorkClass.DECISION || workClass == WorkClass.CONTROL_WRITE) {
            return DECISION_BURST_NANOS;
        }
        if (source == Source.SMALL_BATCH) {
            // Below the limit of single requests, so that many small batches cause no refusal.
            return BURST_NANOS / 2;
        }
        return source == Source.SINGLE_REQUEST && streamsWaiting ? DECISION_BURST_NANOS : BURST_NANOS;
    }

    /** Sets whether load slows the participant's streams, instead of causing a 429. */
    public void setStreamsWaiting(boolean waiting) {
        streamsWaiting = waiting;
    }

    /** Returns whether load delays work from {@code source}, which includes repeating what a shard has refused. */
    public boolean canWait(Source source) {
        return source == Source.FILE || source == Source.SMALL_BATCH || (source == Source.STREAM && streamsWaiting);
    }

    /** Sets whether another participant demands clearly more of the cluster, and is therefore the likelier cause of a shard's refusals. */
    public void setBelowHeaviest(boolean below) {
        belowHeaviest = below;
    }

    public boolean isBelowHeaviest() {
        return belowHeaviest;
    }

    public boolean isLimited() {
        return nanosPerCost != 0;
    }

    /** Charges the legs of a transfer group, each of which sends about twice the messages of a transfer. */
    void chargeLegs(int legCount) {
        addCost(2L * WRITE_COST * legCount);
    }

    /** Charges one read of one shard. */
    void chargeRead() {
        addCost(SHARD_READ_COST);
    }

    /** Charges the records that a shard has read, and the measured CPU time of encoding them. */
    void chargePage(int recordCount, long cpuNanos) {
        addCost((long) RECORD_COST * recordCount + cpuNanos / CPU_NANOS_PER_COST);
        // Each page has the weight of its time, so that small ones do not hide large ones.
        pageCpuNanos.updateAndGet(
                meanNanos -> meanNanos + (cpuNanos - meanNanos) * cpuNanos / (4 * (meanNanos + cpuNanos) + 1));
    }

    /** Returns how long a replay must wait before it reads its next page. The replays of a participant take turns. */
    public long reserveReplayPage() {
        return reserveLoopTime(replayEndNanos, pageCpuNanos.get());
    }

    /** Charges the encoding of events that the node has read for all streams, unless the participant's streams have used up their time. */
    public boolean tryChargeFeedEvents(int eventCount, long byteCount) {
        if (feedEventsEndNanos.get() > node.getNanoTime() + FEED_EVENT_BURST_NANOS) {
            return false;
        }
        long cpuNanos = ENCODING_NANOS_PER_BYTE * byteCount;
        reserveLoopTime(feedEventsEndNanos, cpuNanos);
        addCost((long) RECORD_COST * eventCount + cpuNanos / CPU_NANOS_PER_COST);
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

    private void addCost(long cost) {
        usedCost.add(cost);
        double currentNanosPerCost = nanosPerCost;
        if (currentNanosPerCost != 0) {
            long earliestNanos = node.getNanoTime() - BURST_NANOS;
            long durationNanos = (long) (cost * currentNanosPerCost);
            drainedAtNanos.updateAndGet(previousNanos -> Math.max(previousNanos, earliestNanos) + durationNanos);
        }
    }

    /** {@code costPerSecond} is positive, and infinite for no limit. */
    public void setRate(double costPerSecond) {
        if (!isLimited()) {
            drainedAtNanos.set(node.getNanoTime());
        }
        nanosPerCost = NANOS_PER_SECOND / costPerSecond;
    }

    /** Returns the cost charged since the previous call. */
    public long takeUsedCost() {
        return usedCost.sumThenReset();
    }

    /**
     * Returns the operations offered per admitted one since the previous call. It is empty without refusals, and if work was delayed,
     * because the amount that waits in a connection is unknown.
     */
    public OptionalDouble takeOfferedFactor() {
        long admitted = admittedCount.sumThenReset();
        long refused = refusedCount.sumThenReset();
        return delayedCount.sumThenReset() > 0 || admitted == 0 || refused == 0
                ? OptionalDouble.empty()
                : OptionalDouble.of(1 + (double) refused / admitted);
    }

    /** Returns whether work has exceeded the share since the previous call. */
    public boolean takeThrottled() {
        boolean wasThrottled = throttled;
        throttled = false;
        return wasThrottled;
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

    /** Counts a lookup of an alias, or throws a 429, so that a participant cannot list the customers of the others by guessing. */
    void acquireAliasLookup() {
        if (!operator && !aliasLookups.tryAcquire(node.getNanoTime())) {
            throw ApiException.of(
                    ErrorCode.OVERLOADED, "the caller exceeds this node's participant_alias_lookups_per_s");
        }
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

    /** Counts the small batches that have waited long for the participant's share or memory. */
    public void addStalledBatches(int delta) {
        stalledBatchCount.addAndGet(delta);
    }

    /** Throws a 429 if too many small batches are stalled. */
    public void checkSmallBatchAllowed() {
        if (stalledBatchCount.get() >= MAX_STALLED_BATCH_COUNT) {
            throw ApiException.of(
                    ErrorCode.OVERLOADED,
                    "%d small batches of the caller already wait at this node; the request had no effect"
                            .formatted(MAX_STALLED_BATCH_COUNT));
        }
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
