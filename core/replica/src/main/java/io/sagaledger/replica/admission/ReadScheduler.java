package io.sagaledger.replica.admission;

import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;

/**
 * Limits the participants' reads that a worker starts per cycle, which includes the lookups that precede their writes. A flood of reads
 * thus waits in a {@link FairQueue} and is refused there, instead of delaying the worker's commits and the other participants' reads.
 */
public final class ReadScheduler {
    /** A few milliseconds of work. The longest cycle still starts 200,000 reads per second. */
    static final int MAX_READS_PER_CYCLE = 4_096;

    private static final int STANDING_CYCLE_COUNT = 2;
    private static final int SURGE_CYCLE_COUNT = 8;

    /** Starts a read, and replies to an address of the {@link ReplyDispatcher}. */
    @FunctionalInterface
    public interface Executor {
        void executeRead(RequestRow read, int sink, long callId);
    }

    private final HostContext context;
    private final Executor executor;
    private final FairQueue waitingReads;
    private int startedCount;

    public ReadScheduler(HostContext context, ReplyDispatcher replies, Executor executor) {
        this.context = context;
        this.executor = executor;
        waitingReads = new FairQueue(new FairQueue.Handler() {
            @Override
            public void onAdmitted(RequestRow read, int sink, long callId, SenderLoad sender) {
                startRead(read, sink, callId);
            }

            @Override
            public void onRefused(int sink, long callId) {
                replies.sendReply(sink, callId, WriteForwarder.QUEUE_FULL);
            }
        });
        waitingReads.setStandingLimit(STANDING_CYCLE_COUNT * MAX_READS_PER_CYCLE);
    }

    public void submitRead(RequestRow read, int sink, long callId) {
        if (startedCount < MAX_READS_PER_CYCLE && waitingReads.size() == 0) {
            startRead(read, sink, callId);
        } else {
            waitingReads.addRequest(read, sink, callId, SURGE_CYCLE_COUNT * MAX_READS_PER_CYCLE, context.getNowNanos());
        }
    }

    private void startRead(RequestRow read, int sink, long callId) {
        startedCount++;
        waitingReads.countRequest();
        executor.executeRead(read, sink, callId);
    }

    /** Starts the waiting reads that fit into the present cycle, and ends that cycle. */
    public void flushReads() {
        while (startedCount < MAX_READS_PER_CYCLE && waitingReads.size() > 0) {
            waitingReads.admitRequest(context.getNowNanos());
        }
        startedCount = 0;
        waitingReads.expireRequests(context.getNowNanos());
    }

    public int getWaitingCount() {
        return waitingReads.size();
    }
}
