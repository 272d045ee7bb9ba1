package io.sagaledger.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The failure detector, cached summaries and outgoing messages for one peer node, shared by all groups. */
final class ConsensusLink {
    /** Exceeds the time until the peer reports the backlog that a frame causes. */
    private static final long BACKLOG_REPORT_NANOS = 1_000 * Timeouts.MILLISECOND_NANOS;

    private final NodeTime time;
    private final LinkMonitor monitor;
    private final LinkPacer pacer = new LinkPacer();
    private final List<Envelope> outbox = new ArrayList<>();
    private final Map<Integer, ReplicaSummary> summaries = new HashMap<>();

    private FrameId newestFrameId = FrameId.NONE;
    /** The echo in the newest frame, if it refers to this process. */
    private FrameId echo = FrameId.NONE;

    private long cachedSummaryVersion;
    private long receiveNanos;
    private long arrivalNanos;
    private long dataReceiveNanos;
    private long sendNanos;
    private long dataSendNanos;
    private long heartbeatSendNanos;
    private long catchUpNanos;

    ConsensusLink(NodeTime time) {
        this.time = time;
        monitor = new LinkMonitor(time);
    }

    /**
     * Returns whether {@code frame} is from a process that has not heard this one, while another process of that node is connected. A
     * restarted peer soon hears this node. A clone at an address that no peer dials never does, and must not displace the original.
     */
    boolean isFromUnconnectedProcess(Frame frame, long localBootNonce) {
        return frame.id().bootNonce() != newestFrameId.bootNonce()
                && frame.echo().bootNonce() != localBootNonce
                && isConnected();
    }

    /**
     * Records that {@code frame} arrived, and returns whether it is the latest evidence that the peer works. A heartbeat is none
     * on a link that delivers nothing else, or only very late.
     */
    boolean recordArrival(Frame frame) {
        arrivalNanos = time.getNanos();
        Heartbeat heartbeat = frame.heartbeat();
        if (heartbeat == null) {
            dataReceiveNanos = time.getNanos();
            monitor.recordDataFrame(frame.id());
        } else {
            monitor.recordHeartbeat(frame.id(), heartbeat);
        }
        return isNewest(frame)
                && !time.hasElapsed(dataReceiveNanos, Timeouts.DATA_SILENCE_NANOS)
                && monitor.getInboundBacklogNanos() < Timeouts.MAX_BACKLOG_NANOS;
    }

    /** Frames of different processes have no order. A delayed one is corrected by the next from the live process. */
    private boolean isNewest(Frame frame) {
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
        if (isConnected()) {
            monitor.recordRoundTrip(Math.max(0, receiveNanos - echo.sendNanos() - frame.echoDelayNanos()));
        }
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

    static List<LinkMonitor> listConnectedMonitors(Collection<ConsensusLink> links) {
        return links.stream()
                .filter(ConsensusLink::isConnected)
                .map(ConsensusLink::getMonitor)
                .toList();
    }

    LinkMonitor getMonitor() {
        return monitor;
    }

    long getBootNonce() {
        return newestFrameId.bootNonce();
    }

    /** Returns when the last frame arrived, even one that is no evidence that the peer works. */
    long getArrivalNanos() {
        return arrivalNanos;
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

    /** Returns whether the peer has missed no heartbeat, and needs no catch-up budget. */
    boolean isSteady() {
        return isConnected()
                && !time.hasElapsed(receiveNanos, 2 * Timeouts.HEARTBEAT_NANOS)
                && time.hasElapsed(catchUpNanos, Timeouts.RETRY_NANOS);
    }

    /** Queues {@code envelope} until the next flush. A failed peer gets heartbeats only. */
    void enqueueMessage(Envelope envelope) {
        if (isReceiving()) {
            outbox.add(envelope);
        }
    }

    /** Returns the queued messages, without the acknowledgements that a later one of the same group supersedes. */
    List<Envelope> getOutbox() {
        if (pacer.getFrameIntervalNanos() > 0) {
            Map<Integer, Envelope> lastAcks = new HashMap<>();
            Predicate<Envelope> isAck = envelope -> envelope.message() instanceof Message.Ack;
            outbox.stream().filter(isAck).forEach(envelope -> lastAcks.put(envelope.group(), envelope));
            outbox.removeIf(isAck.and(envelope -> !envelope.equals(lastAcks.get(envelope.group()))));
        }
        return outbox;
    }

    boolean isFrameDue() {
        return time.getNanos() >= getFrameDueNanos();
    }

    long getFrameDueNanos() {
        if (outbox.isEmpty()) {
            return dataSendNanos + Timeouts.DATA_KEEPALIVE_NANOS;
        }
        return dataSendNanos + pacer.getFrameIntervalNanos();
    }

    /** Returns the backlog that new entries cause on the link to a peer that is fit to keep up with them, and otherwise 0. */
    long getOverloadNanos() {
        return isConnected() && !monitor.isPeerDegraded() && time.hasElapsed(catchUpNanos, BACKLOG_REPORT_NANOS)
                ? monitor.getOutboundBacklogNanos()
                : 0;
    }

    boolean isHeartbeatDue() {
        return time.hasElapsed(heartbeatSendNanos, Timeouts.HEARTBEAT_NANOS);
    }

    Frame createFrame(
            long bootNonce,
            long summaryVersion,
            @Nullable Heartbeat heartbeat,
            @Nullable List<ReplicaSummary> localSummaries,
            List<Envelope> envelopes) {
        sendNanos = Math.max(sendNanos + 1, time.getNanos());
        if (heartbeat == null) {
            dataSendNanos = time.getNanos();
        } else {
            heartbeatSendNanos = time.getNanos();
        }
        return new Frame(
                new FrameId(bootNonce, sendNanos, summaryVersion),
                new FrameId(newestFrameId.bootNonce(), newestFrameId.sendNanos(), cachedSummaryVersion),
                time.getNanos() - receiveNanos,
                time.getWallMillis(),
                heartbeat,
                localSummaries,
                envelopes);
    }

    void onTick(long spareBytesPerSecond) {
        pacer.onTick(monitor.getOutboundBacklogNanos(), spareBytesPerSecond);
        // The backlog that catching up has caused remains its own until it has drained.
        if (pacer.isBusy() && !time.hasElapsed(catchUpNanos, BACKLOG_REPORT_NANOS)) {
            catchUpNanos = time.getNanos();
        }
    }

    /** Extends the budget until the next refill. */
    void addCatchUpBudget(long byteCount) {
        pacer.recordNewEntry(byteCount);
    }

    long getCatchUpBudgetBytes(boolean urgent) {
        return pacer.getCatchUpBytes(urgent);
    }

    void consumeCatchUpBudget(long byteCount) {
        pacer.consumeCatchUpBytes(byteCount);
        catchUpNanos = time.getNanos();
    }
}
