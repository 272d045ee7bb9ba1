package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.WorkClass;

/** Decides when a replica forwards each client write: at once while its {@link WriteWindow} has room, and else from a {@link FairQueue}. */
final class WriteAdmission {
    /** About one commit, within which a flood gets a turn. */
    private static final int FLOOD_TICK_COUNT = 8;

    private final WriteWindow window;
    private final SurgeDetector surges;
    private final DominanceDetector dominance;
    private final FairQueue queue;
    private final FairQueue.Handler handler;
    private int remainingFloodTickCount;

    /** {@code handler} adds the writes that it forwards to {@link #getWindow}. */
    WriteAdmission(long minWindowSize, SurgeDetector surges, FairQueue.Handler handler, long nowNanos) {
        window = new WriteWindow(minWindowSize);
        this.surges = surges;
        dominance = new DominanceDetector(nowNanos);
        this.handler = new FairQueue.Handler() {
            @Override
            public void onAdmitted(RequestRow write, int sink, long callId, SenderLoad flowLoad) {
                handler.onAdmitted(write, sink, callId, classifySender(write.getParticipantId(), flowLoad));
            }

            @Override
            public void onRefused(int sink, long callId) {
                handler.onRefused(sink, callId);
            }
        };
        queue = new FairQueue(this.handler);
    }

    /** A steady participant is no flood, however large it is, unless its flow has overflowed. */
    private SenderLoad classifySender(int participantId, SenderLoad flowLoad) {
        if (dominance.isDominant(participantId) && (flowLoad != SenderLoad.NORMAL || surges.isSurging(participantId))) {
            remainingFloodTickCount = FLOOD_TICK_COUNT;
        }
        return remainingFloodTickCount > 0 ? SenderLoad.FLOOD : flowLoad;
    }

    WriteWindow getWindow() {
        return window;
    }

    int getWaitingCount() {
        return queue.size();
    }

    /** Returns whether the window has room for the next write. */
    boolean hasRoom() {
        return !window.isFull(queue.hasLightAndHeavyFlows());
    }

    /** Passes {@code write} to the handler now if {@code admitsNow}, and otherwise queues or refuses it. */
    void submitWrite(RequestRow write, int sink, long callId, boolean admitsNow, long nowNanos) {
        boolean surging = surges.countWrite(write.getParticipantId(), nowNanos);
        if (admitsNow) {
            handler.onAdmitted(write, sink, callId, SenderLoad.NORMAL);
        } else {
            boolean dominant = dominance.isDominant(write.getParticipantId());
            long surgeLimit =
                    surging && (dominant || !surges.isWorkerCold()) ? window.getSurgeLimit(dominant) : Long.MAX_VALUE;
            queue.addRequest(write, sink, callId, surgeLimit, nowNanos);
        }
    }

    void admitWaitingWrite(long nowNanos) {
        queue.admitRequest(nowNanos);
    }

    /** Records a write that is still in the window. See {@link WriteWindow#recordLatency}. */
    void recordLatency(long latencyNanos, int weight, int initialSize, SenderLoad sender) {
        window.recordLatency(
                latencyNanos, weight, initialSize, window.getUsedWeight() - weight + queue.getWeight(), sender);
    }

    /** Counts a write of any origin that the replica has applied. */
    void countAppliedWrite(int participantId, WorkClass workClass) {
        dominance.countAppliedWrite(participantId, workClass);
        queue.countRequest();
    }

    /** Follows {@link WriteWindow#onTick}. */
    void onTick(long nowNanos) {
        remainingFloodTickCount = Math.max(0, remainingFloodTickCount - 1);
        dominance.onTick(nowNanos);
        queue.setStandingLimit(window.getSize());
        queue.expireRequests(nowNanos);
    }
}
