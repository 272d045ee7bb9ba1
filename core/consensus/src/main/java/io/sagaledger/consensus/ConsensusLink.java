package io.sagaledger.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The failure detector, cached summaries and outgoing messages for one peer node, shared by all groups. */
final class ConsensusLink {
    /** 12 MB/s above the rate of new entries, so a follower gains on the log at any load. Four such links keep its workers busy. */
    private static final long CATCH_UP_BYTES_PER_TICK = 120_000;

    private final NodeTime time;
    private final List<Envelope> outbox = new ArrayList<>();
    private final Map<Integer, ReplicaSummary> summaries = new HashMap<>();

    private FrameId newestFrameId = FrameId.NONE;
    /** The echo in the newest frame, if it refers to this process. */
    private FrameId echo = FrameId.NONE;

    private long cachedSummaryVersion;
    private long receiveNanos;
    private long sendNanos;
    private long catchUpBudgetBytes = CATCH_UP_BYTES_PER_TICK;

    ConsensusLink(NodeTime time) {
        this.time = time;
    }

    /** Frames of different processes have no order. A delayed one is corrected by the next from the live process. */
    boolean isNewest(Frame frame) {
        return frame.id().bootNonce() != newestFrameId.bootNonce()
                || frame.id().sendNanos() > newestFrameId.sendNanos();
    }

    /** Records the newest frame and returns whether the cached summaries changed. */
    boolean recordFrame(Frame frame, long localBootNonce) {
        boolean changed = frame.id().bootNonce() != newestFrameId.bootNonce()
                || frame.id().summaryVersion() != cachedSummaryVersion;
        newestFrameId = frame.id();
        echo = frame.echo().bootNonce() == localBootNonce ? frame.echo() : FrameId.NONE;
        receiveNanos = time.getNanos();
        if (changed) {
            replaceSummaries(frame.summaries());
        }
        return changed;
    }

    private void replaceSummaries(@Nullable List<ReplicaSummary> received) {
        summaries.clear();
        cachedSummaryVersion = 0;
        if (received != null) {
            received.forEach(summary -> summaries.put(summary.group(), summary));
            cachedSummaryVersion = newestFrameId.summaryVersion();
        }
    }

    /** Returns the state of the peer's replica at the time it echoed {@link #getEchoedSendNanos}. */
    @Nullable
    ReplicaSummary getSummary(int group) {
        return summaries.get(group);
    }

    long getBootNonce() {
        return newestFrameId.bootNonce();
    }

    long getReceiveNanos() {
        return receiveNanos;
    }

    /** Returns the local send time of the newest frame that the peer is known to have received. */
    long getEchoedSendNanos() {
        return echo.sendNanos();
    }

    boolean hasConfirmedSummaries(long version) {
        return echo.summaryVersion() == version;
    }

    boolean isReceiving() {
        return !time.hasElapsed(receiveNanos, Timeouts.FAILURE_NANOS);
    }

    boolean isConnected() {
        return isReceiving() && !time.hasElapsed(echo.sendNanos(), Timeouts.ECHO_NANOS);
    }

    /** Queues {@code envelope} until the next flush. A failed peer gets heartbeats only. */
    void enqueueMessage(Envelope envelope) {
        if (isReceiving()) {
            outbox.add(envelope);
        }
    }

    List<Envelope> getOutbox() {
        return outbox;
    }

    boolean isFrameDue() {
        return !outbox.isEmpty() || time.hasElapsed(sendNanos, Timeouts.HEARTBEAT_NANOS);
    }

    Frame createFrame(
            long bootNonce,
            long summaryVersion,
            @Nullable List<ReplicaSummary> localSummaries,
            List<Envelope> envelopes) {
        sendNanos = Math.max(sendNanos + 1, time.getNanos());
        return new Frame(
                new FrameId(bootNonce, sendNanos, summaryVersion),
                new FrameId(newestFrameId.bootNonce(), newestFrameId.sendNanos(), cachedSummaryVersion),
                time.getNanos() - receiveNanos,
                time.getWallMillis(),
                localSummaries,
                envelopes);
    }

    void refillCatchUpBudget() {
        catchUpBudgetBytes = Math.min(catchUpBudgetBytes + CATCH_UP_BYTES_PER_TICK, CATCH_UP_BYTES_PER_TICK);
    }

    /** Extends the budget until the next refill. */
    void addCatchUpBudget(long byteCount) {
        catchUpBudgetBytes += byteCount;
    }

    long getCatchUpBudgetBytes() {
        return catchUpBudgetBytes;
    }

    void consumeCatchUpBudget(long byteCount) {
        catchUpBudgetBytes -= byteCount;
    }
}
