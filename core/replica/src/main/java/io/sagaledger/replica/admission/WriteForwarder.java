package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.RecordTable;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Forwards a replica's client writes to the owner and recognizes them in the replica's own log. */
public final class WriteForwarder {
    private static final long COMMIT_TIMEOUT_NANOS = 8_000_000_000L;

    /** Above a commit. The fence can be lost too, or arrive before its epoch has an owner. */
    private static final long FENCE_RESEND_NANOS = 500_000_000;

    static final Reply QUEUE_FULL = new Reply.Refused(Refusal.QUEUE_FULL);

    private static final Reply OVERLOADED = new Reply.Refused(Refusal.SHARD_OVERLOADED);

    private static final Reply DESTINATION_BLOCKED = Reply.createRefusal(
            Refusal.Kind.NO_QUORUM, "Another shard that the request needs cannot commit. The request had no effect.");

    /** While the node's logs are nearly full, further writes wait in the queue, where participants take turns. */
    private static final int MAX_COUNT_WHEN_LOG_IS_FULL = 32;

    private static final SenderLoad[] SENDER_LOADS = SenderLoad.values();

    private static final RowLayout STATE = new RowLayout();
    private static final int SINK = STATE.addColumn();
    private static final int CALL_ID = STATE.addColumn();
    private static final int WEIGHT = STATE.addColumn();

    /** The size of the window when the write was forwarded. */
    private static final int WINDOW_SIZE = STATE.addColumn();

    private static final int SENDER_LOAD = STATE.addColumn();
    private static final int EPOCH = STATE.addColumn();
    private static final int FORWARDED_NANOS = STATE.addColumn();

    /** See {@link PendingWrite#timerStartNanos}. */
    private static final int TIMER_START_NANOS = STATE.addColumn();

    /** Takes the writes of a replica that leads its shard. */
    @FunctionalInterface
    public interface LocalOwner {
        /** {@code epoch} is the only one in which the write may be appended, so that a later epoch proves to its origin that it never will be. */
        void admitWrite(int originNode, long requestId, long epoch, RequestRow write);
    }

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ResultResolver results;
    private final ReadBarrierQueue reads;
    private final ReplyDispatcher replies;
    private final LocalOwner localOwner;
    private final Consumer<RequestRow> companionRouter;

    /** By request id. These and the unsent writes count in the window. */
    private final RecordTable forwardedWrites = new RecordTable(STATE.getColumnCount(), RequestRow.CAPACITY);

    /** Writes that are certainly not in the log. */
    private final ArrayDeque<PendingWrite> unsentWrites = new ArrayDeque<>();

    private final WriteWindow window;
    private final ApplyLagExchange applyLags;
    private final WriteAdmission admission;

    private @Nullable PeerLink monitoredLink;
    /** Whether the link to the owner may have lost a write that no fence covers. */
    private boolean linkInterrupted;

    private @Nullable ForwardFence fence;
    private long nextFenceNanos;
    private int interruptionCount;
    private final long idOrigin;
    private long lastRequestId;

    /** When the most recently applied write was forwarded, and when it was applied. */
    private long lastForwardedNanos = Long.MAX_VALUE;

    private long lastAppliedNanos;

    public WriteForwarder(
            HostContext context,
            ReplicaView replica,
            Supplier<ReplicatedStateMachine> machine,
            ResultResolver results,
            ReadBarrierQueue reads,
            ReplyDispatcher replies,
            SurgeDetector surges,
            LocalOwner localOwner,
            Consumer<RequestRow> companionRouter) {
        this.companionRouter = companionRouter;
        this.replies = replies;
        this.context = context;
        this.replica = replica;
        this.machine = machine;
        this.results = results;
        this.reads = reads;
        this.localOwner = localOwner;

        admission = new WriteAdmission(
                context.getConfig().minWriteWindow(), surges, new QueueHandler(), context.getNowNanos());
        window = admission.getWindow();
        this.applyLags = new ApplyLagExchange(context, replica);
        this.idOrigin = context.createIdOrigin();
        this.lastRequestId = idOrigin;
    }

    /** Replies to an address of the {@link ReplyDispatcher}. Control writes come from the operator or the cluster, and do not wait for the window. */
    public void submitWrite(RequestRow write, int sink, long callId) {
        boolean admitsNow = write.getWorkClass() == WorkClass.CONTROL_WRITE
                || (admission.getWaitingCount() == 0 && !isWindowFull());
        if (!admitsNow && replica.getGroupStatus().health() == Health.DEGRADED && !replica.isOwner()) {
            // This node's own delay fills the window, so the next site has capacity.
            // The owner always queues, because all nodes can be degraded at once.
            replies.sendReply(sink, callId, Reply.Failed.NOT_SERVING);
        } else {
            admission.submitWrite(write, sink, callId, admitsNow, context.getNowNanos());
        }
    }

    /** Forwards the writes for which the window has capacity. A replica that does not serve returns all of them to their routers. */
    public void admitWaitingWrites() {
        while (admission.getWaitingCount() > 0 && !(replica.isServing() && isWindowFull())) {
            admission.admitWaitingWrite(context.getNowNanos());
        }
    }

    private final class QueueHandler implements FairQueue.Handler {
        @Override
        public void onAdmitted(RequestRow write, int sink, long callId, SenderLoad sender) {
            RequestRow companion = replica.isServing()
                    ? context.getProtocol()
                            .getWriteLookup()
                            .createCompanion(write, context.getTopology().sharding(), machine.get())
                    : null;
            forwardWrite(write, sink, callId, sender, context.getNowNanos());
            if (companion != null) {
                companionRouter.accept(companion);
            }
        }

        @Override
        public void onRefused(int sink, long callId) {
            replies.sendReply(sink, callId, QUEUE_FULL);
        }
    }

    private boolean isWindowFull() {
        return !admission.hasRoom()
                || (context.getEnvironment().getCapacity().getLogMemory().isNearlyFull()
                        && (getOutstandingCount() >= MAX_COUNT_WHEN_LOG_IS_FULL || replica.isAwaitingCheckpoint()));
    }

    private int getOutstandingCount() {
        return forwardedWrites.size() + unsentWrites.size();
    }

    private void forwardWrite(PendingWrite pending) {
        if (pending.awaitsOtherShards && hasTimedOut(pending.timerStartNanos)) {
            sendReply(pending, DESTINATION_BLOCKED);
        } else {
            forwardWrite(pending.write, pending.sink, pending.callId, SenderLoad.NORMAL, pending.timerStartNanos);
        }
    }

    private boolean hasTimedOut(long timerStartNanos) {
        return context.getNowNanos() > timerStartNanos + COMMIT_TIMEOUT_NANOS;
    }

    private void forwardWrite(RequestRow write, int sink, long callId, SenderLoad sender, long timerStartNanos) {
        GroupStatus status = replica.getGroupStatus();
        if (!replica.isServing() || hasTimedOut(timerStartNanos)) {
            replies.sendReply(sink, callId, Reply.Failed.NOT_SERVING);
            return;
        }
        if (status.leaderNode() == NodeIds.NONE) {
            deferWrite(new PendingWrite(write.copy(), sink, callId, timerStartNanos));
            return;
        }
        long requestId = ++lastRequestId;
        int slot = forwardedWrites.addId(requestId);
        forwardedWrites.set(slot, SINK, sink);
        forwardedWrites.set(slot, CALL_ID, callId);
        forwardedWrites.set(slot, WEIGHT, write.getWeight());
        forwardedWrites.set(slot, WINDOW_SIZE, window.getSize());
        forwardedWrites.set(slot, SENDER_LOAD, sender.ordinal());
        forwardedWrites.set(slot, EPOCH, status.term());
        forwardedWrites.set(slot, FORWARDED_NANOS, context.getNowNanos());
        forwardedWrites.set(slot, TIMER_START_NANOS, timerStartNanos);
        forwardedWrites.storeRecord(slot, write);
        window.addWeight(write.getWeight());
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            localOwner.admitWrite(context.getConfig().node(), requestId, status.term(), write);
        } else {
            ByteWriter message = leader.beginMessage(MessageType.FORWARD, replica.getShard());
            message.writeLong(requestId);
            message.writeVarLong(status.term());
            write.writeTo(message);
        }
    }

    /** Removes a forwarded write from the table and the window. */
    private PendingWrite takeWrite(int slot) {
        var pending = new PendingWrite(
                new RequestRow(),
                forwardedWrites.getInt(slot, SINK),
                forwardedWrites.get(slot, CALL_ID),
                forwardedWrites.get(slot, TIMER_START_NANOS));
        forwardedWrites.loadRecord(slot, pending.write);
        removeWrite(slot);
        return pending;
    }

    private List<PendingWrite> takeWrites(LongStream requestIds) {
        return requestIds
                .mapToObj(requestId -> takeWrite(forwardedWrites.findSlot(requestId)))
                .toList();
    }

    private LongStream listRequestIds(IntPredicate slotFilter) {
        return Arrays.stream(forwardedWrites.listIds(slotFilter));
    }

    private void removeWrite(int slot) {
        window.removeWeight(forwardedWrites.getInt(slot, WEIGHT));
        forwardedWrites.removeSlot(slot);
    }

    private void sendReply(PendingWrite pending, Reply reply) {
        replies.sendReply(pending.sink, pending.callId, reply);
    }

    private void deferWrite(PendingWrite pending) {
        window.addWeight(pending.write.getWeight());
        unsentWrites.add(pending);
    }

    /** Tells the origin of a write, which may be this replica, that it was not appended. */
    public void sendRefusal(int originNode, long requestId, ForwardRefusal refusal) {
        if (originNode == context.getConfig().node()) {
            handleRefusal(requestId, refusal);
            return;
        }
        ByteWriter message = context.beginMessage(originNode, MessageType.REFUSAL, replica.getShard());
        message.writeLong(requestId);
        message.writeCode(refusal);
    }

    public void onRefusal(ByteReader message) {
        handleRefusal(message.readLong(), ForwardRefusal.readFrom(message));
    }

    private void handleRefusal(long requestId, ForwardRefusal refusal) {
        int slot = forwardedWrites.findSlot(requestId);
        if (slot == RecordTable.NO_SLOT) {
            return;
        }
        PendingWrite pending = takeWrite(slot);
        switch (refusal) {
            case OVERLOADED -> sendReply(pending, OVERLOADED);
            case DESTINATION_BLOCKED -> sendReply(pending, DESTINATION_BLOCKED);
            case UNDECODABLE ->
                sendReply(
                        pending,
                        Reply.createRefusal(
                                Refusal.Kind.CONFLICT,
                                "The owner of shard=%d cannot decode the request, and may run an older release. The request had no effect."
                                        .formatted(replica.getShard())));
            case UNAVAILABLE -> deferWrite(pending);
            case NO_CAPACITY -> reads.add(() -> confirmRefusal(pending), reply -> sendReply(pending, reply));
            case KEY_USED -> reads.add(() -> resolveRetry(pending), reply -> sendReply(pending, reply));
        }
    }

    /** The owner has counted unapplied writes that may have used no capacity, so only the confirmed state refuses a client. */
    private void confirmRefusal(PendingWrite pending) {
        MachineResponse refusal = machine.get().checkCapacity(pending.write.getPrincipal(), decodeWrite(pending), 0);
        resolveResult(pending, refusal == null ? new ApplyResult.Resubmit(true) : new ApplyResult.Ready(refusal));
    }

    /** Called when the first entry of {@code epoch} is applied: writes of earlier epochs can no longer commit. */
    public void onEpochStarted(long epoch) {
        takeWrites(listRequestIds(slot -> forwardedWrites.get(slot, EPOCH) < epoch))
                .forEach(this::deferWrite);
        forwardUnsentWrites();
    }

    public long prefetchWrite(long requestId) {
        int slot = forwardedWrites.findSlot(requestId);
        return slot == RecordTable.NO_SLOT
                ? 0
                : forwardedWrites.get(slot, SINK) + forwardedWrites.get(slot, FORWARDED_NANOS);
    }

    public void onWriteApplied(long requestId, ApplyResult result) {
        int slot = forwardedWrites.findSlot(requestId);
        if (slot == RecordTable.NO_SLOT) {
            return;
        }
        recordLatency(slot);
        if (ResultResolver.yieldsRow(result)) {
            int sink = forwardedWrites.getInt(slot, SINK);
            long callId = forwardedWrites.get(slot, CALL_ID);
            removeWrite(slot);
            results.resolveRow(result, true, sink, callId);
        } else {
            resolveResult(takeWrite(slot), result);
        }
    }

    public void onRetryApplied(long requestId) {
        if (fence != null && fence.requestId() == requestId) {
            fence = null;
            takeWrites(listRequestIds(_ -> true).filter(id -> id < requestId)).forEach(this::deferWrite);
            return;
        }
        int slot = forwardedWrites.findSlot(requestId);
        if (slot != RecordTable.NO_SLOT) {
            recordLatency(slot);
            resolveRetry(takeWrite(slot));
        }
    }

    private void resolveRetry(PendingWrite pending) {
        resolveResult(pending, machine.get().resolveRetry(pending.write.getPrincipal(), decodeWrite(pending)));
    }

    private MachineRequest decodeWrite(PendingWrite pending) {
        return pending.write.decodeRequest(context.getProtocol().getRequestFormat());
    }

    private void resolveResult(PendingWrite pending, ApplyResult result) {
        if (ResultResolver.yieldsRow(result)) {
            results.resolveRow(result, true, pending.sink, pending.callId);
            return;
        }
        results.resolveWriteResult(
                pending.write.getParticipantId(), result, reply -> sendReply(pending, reply), resubmit -> {
                    pending.awaitsOtherShards = resubmit.awaitsOtherShards();
                    if (resubmit.delayed()) {
                        deferWrite(pending);
                    } else {
                        forwardWrite(pending);
                    }
                });
    }

    /** Records that the write in {@code slot}, which is about to leave the window, was applied. */
    private void recordLatency(int slot) {
        lastForwardedNanos = forwardedWrites.get(slot, FORWARDED_NANOS);
        lastAppliedNanos = context.getNowNanos();
        int weight = forwardedWrites.getInt(slot, WEIGHT);
        admission.recordLatency(
                lastAppliedNanos - lastForwardedNanos + applyLags.getQuorumLagNanos(),
                weight,
                forwardedWrites.getInt(slot, WINDOW_SIZE),
                SENDER_LOADS[forwardedWrites.getInt(slot, SENDER_LOAD)]);
    }

    public ApplyLagExchange getApplyLags() {
        return applyLags;
    }

    /** Counts a write of any origin that the replica has applied. */
    public void countAppliedWrite(int participantId, WorkClass workClass) {
        admission.countAppliedWrite(participantId, workClass);
    }

    /** Returns how much queues add to a commit. */
    public long getDelayNanos() {
        return window.getDelayNanos();
    }

    public int getWaitingCount() {
        return admission.getWaitingCount();
    }

    public void onTick() {
        GroupStatus status = replica.getGroupStatus();
        applyLags.onTick();
        window.onTick(
                status.term(),
                status.connectedSiteMask(),
                context.getReplicaCount(),
                context.getClusterTimeMillis(),
                context.getNowNanos());
        PeerLink leader = replica.findLinkToLeader();
        if (leader != null) {
            if (leader.equals(monitoredLink) && leader.getInterruptionCount() != interruptionCount) {
                linkInterrupted |= !forwardedWrites.isEmpty();
            }
            interruptionCount = leader.getInterruptionCount();
            monitoredLink = leader;
            if (!forwardedWrites.isEmpty()) {
                leader.pingIfDue();
                sendFenceIfDue(leader);
            }
        }
        forwardUnsentWrites();
        admission.onTick(context.getNowNanos());
    }

    private void sendFenceIfDue(PeerLink leader) {
        long epoch = replica.getGroupStatus().term();
        if (fence != null && fence.epoch() != epoch) {
            fence = null;
        }
        if (fence == null && linkInterrupted) {
            linkInterrupted = false;
            fence = new ForwardFence(epoch, idOrigin, ++lastRequestId);
            nextFenceNanos = context.getNowNanos();
        }
        if (fence != null && context.getNowNanos() >= nextFenceNanos) {
            nextFenceNanos = context.getNowNanos() + FENCE_RESEND_NANOS;
            fence.writeTo(leader.beginMessage(MessageType.FORWARD_FENCE, replica.getShard()));
        }
    }

    /** Fails the writes whose deadline is not after {@code timeNanos}. */
    public void expireWrites(long timeNanos) {
        takeWrites(listRequestIds(slot -> getLastProgressNanos(slot) + COMMIT_TIMEOUT_NANOS <= timeNanos))
                .forEach(pending -> sendReply(pending, Reply.Failed.INTERRUPTED));
        forwardUnsentWrites();
        admitWaitingWrites();
    }

    /** While earlier writes are still being applied, that in {@code slot} is queued behind them. Sending it again would only lengthen that queue. */
    private long getLastProgressNanos(int slot) {
        long timerStartNanos = forwardedWrites.get(slot, TIMER_START_NANOS);
        return lastForwardedNanos <= forwardedWrites.get(slot, FORWARDED_NANOS)
                ? Math.max(timerStartNanos, lastAppliedNanos)
                : timerStartNanos;
    }

    private void forwardUnsentWrites() {
        for (int remaining = unsentWrites.size(); remaining > 0; remaining--) {
            PendingWrite pending = unsentWrites.remove();
            window.removeWeight(pending.write.getWeight());
            forwardWrite(pending);
        }
    }
}
