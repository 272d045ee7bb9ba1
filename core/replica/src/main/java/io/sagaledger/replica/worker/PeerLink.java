package io.sagaledger.replica.worker;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.LittleEndian;
import io.sagaledger.consensus.NodeIds;

/**
 * The frames between this worker and one other. Batches outgoing messages and detects loss, so that a call that waits 25 s for its
 * outcome needs no retransmission timer.
 */
public final class PeerLink {
    private static final long PING_INTERVAL_NANOS = 100_000_000;
    private static final long RESPONSE_TIMEOUT_NANOS = 800_000_000;
    private static final long MAX_ROUND_TRIP_NANOS = 10_000_000_000L;

    private static final long BACKLOG_ROUND_TRIP_NANOS = 1_000_000_000L;
    private static final long RECENT_PONG_NANOS = 2_000_000_000L;
    private static final int MAX_FRAME_BYTES = 256 << 10;
    private static final int INITIAL_FRAME_BYTES = 1_024;

    private final HostContext context;
    private final int index;
    private final int node;
    private final int worker;
    private ByteWriter frame = new ByteWriter(INITIAL_FRAME_BYTES);
    private int messageStart;

    /** The cut number in {@code frame}. Each frame repeats it, because frames can be lost or reordered. */
    private long frameCutNumber;

    private long sentFrameCount;

    private long confirmedFrameNumber;
    private long awaitedFrameNumber;
    private long peerProcessId;
    private long highestFrameNumber;
    /** Frames up to this number were received or declared lost. */
    private long settledFrameNumber;

    private long missingFrameCount;
    private long missingSinceNanos;
    private long lastMissingFrameNumber;
    private long lastLostFrameNumber;

    /** The loss of an outbound frame up to this number needs no further interruption. */
    private long interruptedFrameNumber;

    private int interruptionCount;

    private long nextPingNanos = Long.MIN_VALUE;
    private int unansweredPingCount;
    private long pongExpiryNanos = Long.MIN_VALUE;

    /** The ping whose round trip is being measured, and the pings since then. */
    private long timedFrameNumber;

    private int timedPingCount;
    private boolean delayed;
    private WorkerCondition peerCondition = WorkerCondition.HEALTHY;
    private WorkerCondition reportedCondition = WorkerCondition.HEALTHY;

    PeerLink(HostContext context, int index, int node, int worker) {
        this.index = index;
        this.context = context;
        this.node = node;
        this.worker = worker;
    }

    /** Returns the number of links that the worker had before this one. */
    public int getIndex() {
        return index;
    }

    public int getNode() {
        return node;
    }

    /** Returns a number that changes whenever a message in either direction may have been lost. */
    public int getInterruptionCount() {
        return interruptionCount;
    }

    /** Counts pings rather than time, so that a pause of this process does not make its peers look dead. */
    public boolean isResponsive() {
        return unansweredPingCount <= RESPONSE_TIMEOUT_NANOS / PING_INTERVAL_NANOS;
    }

    /** Like {@link #isResponsive}, and the responses are recent. On a very slow link, those to old pings keep arriving. */
    public boolean isTimely() {
        return isResponsive() && !delayed;
    }

    /** Returns whether the peer has answered a ping recently. An idle link is responsive even if it was cut long ago. */
    public boolean hasRecentPong() {
        return context.getNowNanos() < pongExpiryNanos;
    }

    /** Returns whether frames to another site wait so long that further requests would only make the sent ones time out. */
    public boolean isBacklogged() {
        return timedPingCount > BACKLOG_ROUND_TRIP_NANOS / PING_INTERVAL_NANOS
                && NodeIds.getSite(node) != context.getSite();
    }

    /** Returns the condition in the peer's latest response to a ping. */
    public WorkerCondition getPeerCondition() {
        return peerCondition;
    }

    /** Pings until the peer has received the frame of the latest message, and returns the number of that frame. */
    public long requestConfirmation() {
        awaitedFrameNumber = sentFrameCount;
        return awaitedFrameNumber;
    }

    /** Returns whether the peer has received {@code frameNumber} or a later frame. */
    public boolean isFrameConfirmed(long frameNumber) {
        return confirmedFrameNumber >= frameNumber;
    }

    /** Starts a message, whose content the caller writes before it starts another. */
    public ByteWriter beginMessage(MessageType type, int shard) {
        if (frame.size() >= MAX_FRAME_BYTES) {
            sendFrame();
        }
        long cutNumber = context.getCutClock().getCutNumber();
        if (cutNumber > frameCutNumber) {
            frameCutNumber = cutNumber;
            appendHeader(MessageType.PROPOSE_CUT, MessageType.ALL_SHARDS).writeVarLong(cutNumber);
        }
        return appendHeader(type, shard);
    }

    private ByteWriter appendHeader(MessageType type, int shard) {
        if (frame.isEmpty()) {
            frame.writeVarLong(context.getConfig().worker());
            frame.writeLong(context.getConfig().processId());
            frame.writeVarLong(++sentFrameCount);
            context.scheduleSend(this);
        } else {
            endMessage();
        }
        frame.writeInt(0);
        messageStart = frame.size();
        frame.writeCode(type);
        frame.writeVarLong(shard);
        return frame;
    }

    private void endMessage() {
        LittleEndian.putInt(frame.getArray(), messageStart - Integer.BYTES, frame.size() - messageStart);
    }

    void sendFrame() {
        if (!frame.isEmpty()) {
            endMessage();
            context.getEnvironment().sendFrame(node, worker, frame.toByteArray());
            if (frame.size() > 2 * MAX_FRAME_BYTES) {
                // Every link would keep the capacity of a large message.
                frame = new ByteWriter(INITIAL_FRAME_BYTES);
            }
            frame.clear();
            frameCutNumber = 0;
        }
    }

    /** Returns false for a frame that was already declared lost. */
    public boolean acceptFrame(long processId, long frameNumber) {
        if (processId != peerProcessId) {
            if (highestFrameNumber > 0) {
                interruptionCount++;
                interruptedFrameNumber = getFinishedFrameNumber();
            }
            peerProcessId = processId;
            highestFrameNumber = 0;
            settledFrameNumber = 0;
            missingFrameCount = 0;
            lastLostFrameNumber = 0;
        }
        if (frameNumber <= settledFrameNumber) {
            return false;
        }
        if (frameNumber < highestFrameNumber) {
            missingFrameCount--;
            return true;
        }
        if (missingFrameCount == 0) {
            missingSinceNanos = context.getNowNanos();
        }
        if (frameNumber > highestFrameNumber + 1) {
            lastMissingFrameNumber = frameNumber - 1;
        }
        missingFrameCount += frameNumber - highestFrameNumber - 1;
        highestFrameNumber = frameNumber;
        return true;
    }

    public void onPing(WorkerCondition condition) {
        reportedCondition = condition;
        ByteWriter pong = beginMessage(MessageType.PONG, 0);
        pong.writeVarLong(lastLostFrameNumber);
        pong.writeVarLong(highestFrameNumber);
        pong.writeCode(condition);
    }

    public void onPong(long lostFrameNumber, long receivedFrameNumber, WorkerCondition condition) {
        peerCondition = condition;
        pongExpiryNanos = context.getNowNanos() + RECENT_PONG_NANOS;
        confirmedFrameNumber = receivedFrameNumber;
        if (timedPingCount > 0 && isFrameConfirmed(timedFrameNumber)) {
            // Pings that got no response at all measure an outage, which has ended.
            delayed = isResponsive() && isTimedPingOverdue();
            timedPingCount = 0;
        }
        // Other frames do not count: behind a one-way partition they arrive although the peer receives nothing.
        unansweredPingCount = 0;
        if (lostFrameNumber > interruptedFrameNumber) {
            interruptedFrameNumber = getFinishedFrameNumber();
            interruptionCount++;
        }
    }

    /** Returns the last frame that can get no further message. */
    private long getFinishedFrameNumber() {
        return frame.isEmpty() ? sentFrameCount : sentFrameCount - 1;
    }

    /** Called on every tick by whoever waits for the peer. An idle link sends nothing. */
    public void pingIfDue() {
        if (context.getNowNanos() < nextPingNanos) {
            return;
        }
        nextPingNanos = context.getNowNanos() + PING_INTERVAL_NANOS;
        beginMessage(MessageType.PING, 0);
        if (isResponsive()) {
            unansweredPingCount++;
        }
        if (timedPingCount == 0) {
            timedFrameNumber = sentFrameCount;
        }
        if (!isTimedPingOverdue()) {
            timedPingCount++;
        }
        delayed |= isTimedPingOverdue();
    }

    private boolean isTimedPingOverdue() {
        return timedPingCount > MAX_ROUND_TRIP_NANOS / PING_INTERVAL_NANOS;
    }

    public void onTick() {
        if (missingFrameCount > 0 && context.getNowNanos() - missingSinceNanos > RESPONSE_TIMEOUT_NANOS) {
            missingFrameCount = 0;
            settledFrameNumber = highestFrameNumber;
            lastLostFrameNumber = lastMissingFrameNumber;
            interruptionCount++;
            // The peer pings only while it awaits something, so it would learn of the loss with its next call, and
            // interrupt that.
            onPing(reportedCondition);
        }
        if (!isTimely() || peerCondition != WorkerCondition.HEALTHY || !isFrameConfirmed(awaitedFrameNumber)) {
            pingIfDue();
        }
    }
}
