package io.sagaledger.replica.admission;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.WriteLoad;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Refusal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.IdMap;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Forwards a replica's client writes to the owner and recognizes them in the replica's own log. */
public final class WriteForwarder {
    private static final long COMMIT_TIMEOUT_NANOS = 8_000_000_000L;

    /** Above a commit. The fence can be lost too, or arrive before its epoch has an owner. */
    private static final long FENCE_RESEND_NANOS = 500_000_000;

    /** Far above the time that a commit takes on a healthy network. */
    private static final long MAX_COMMIT_MILLIS = 1_000;

    static final Reply OVERLOADED = new Reply.Refused(Refusal.SHARD_OVERLOADED);

    private static final Reply DESTINATION_BLOCKED = Reply.createRefusal(
            Refusal.Kind.NO_QUORUM, "Another shard that the request needs cannot commit. The request had no effect.");

    /** While the node's logs are nearly full, further writes wait in the queue, where participants take turns. */
    private static final int MAX_COUNT_WHEN_LOG_IS_FULL = 32;

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ReplicatedStateMachine> machine;
    private final ResultResolver results;
    private final ReadBarrierQueue reads;
    private final Consumer<ForwardedWrite> localOwner;

    private final IdMap<PendingWrite> forwardedWrites = new IdMap<>();
    /** Writes that are certainly not in the log. */
    private final ArrayDeque<PendingWrite> unsentWrites = new ArrayDeque<>();

    private final WriteWindow window;
    private final CommitDelay commitDelay = new CommitDelay();
    private final AdmissionQueue waitingWrites = new AdmissionQueue();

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
    private long maxEntryAgeMillis;

    public WriteForwarder(
            HostContext context,
            ReplicaView replica,
            Supplier<ReplicatedStateMachine> machine,
            ResultResolver results,
            ReadBarrierQueue reads,
            Consumer<ForwardedWrite> localOwner) {
        this.context = context;
        this.replica = replica;
        this.machine = machine;
        this.results = results;
        this.reads = reads;
        this.localOwner = localOwner;

        this.window = new WriteWindow(context.getConfig().minWriteWindow());
        this.idOrigin = context.createIdOrigin();
        this.lastRequestId = idOrigin;
    }

    /** Control writes come from the operator or the cluster, and do not wait for the window. */
    public void submitWrite(Principal principal, MachineRequest write, Consumer<Reply> callback) {
        var pending = new PendingWrite(principal, write, callback, context.getNowNanos());
        if (write.getWorkClass() == WorkClass.CONTROL_WRITE || (waitingWrites.size() == 0 && !isWindowFull())) {
            forwardWrite(pending);
        } else if (replica.getGroupStatus().health() == Health.DEGRADED && !replica.isOwner()) {
            // This node's own delay fills the window, so the next site has capacity.
            // The owner always queues, because all nodes can be degraded at once.
            callback.accept(Reply.Failed.NOT_SERVING);
        } else {
            waitingWrites.addOrRefuse(pending, context.getNowNanos());
        }
    }

    /** Forwards the writes for which the window has capacity. A replica that does not serve returns all of them to their routers. */
    public void admitWaitingWrites() {
        while (waitingWrites.size() > 0 && !(replica.isServing() && isWindowFull())) {
            forwardWrite(waitingWrites.admitWrite(context.getNowNanos()));
        }
    }

    private boolean isWindowFull() {
        return window.isFull()
                || (context.getEnvironment().getCapacity().getLogMemory().isNearlyFull()
                        && (getOutstandingCount() >= MAX_COUNT_WHEN_LOG_IS_FULL || replica.isAwaitingCheckpoint()));
    }

    private int getOutstandingCount() {
        return forwardedWrites.size() + unsentWrites.size();
    }

    private void forwardWrite(PendingWrite pending) {
        GroupStatus status = replica.getGroupStatus();
        if (!replica.isServing() || context.getNowNanos() > pending.timerStartNanos + COMMIT_TIMEOUT_NANOS) {
            window.removeWrite(pending);
            pending.callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        window.addWrite(pending);
        if (status.leaderNode() == NodeIds.NONE) {
            unsentWrites.add(pending);
            return;
        }
        pending.epoch = status.term();
        pending.forwardedNanos = context.getNowNanos();
        var forwarded = new ForwardedWrite(
                context.getConfig().node(), ++lastRequestId, pending.epoch, pending.principal, pending.write);
        pending.requestId = forwarded.requestId();
        forwardedWrites.add(pending.requestId, pending);
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            localOwner.accept(forwarded);
        } else {
            forwarded.writeTo(leader.beginMessage(MessageType.FORWARD, replica.getShard()));
        }
    }

    private void deferWrite(PendingWrite pending) {
        window.addWrite(pending);
        unsentWrites.add(pending);
    }

    /** Passes a peer's write to the owner, or refuses it if it cannot be decoded. */
    public void onForwardedWrite(int originNode, ByteReader message) {
        long requestId = message.duplicate().readLong();
        ForwardedWrite forwarded;
        try {
            forwarded = ForwardedWrite.readFrom(originNode, message, context.getProtocol());
        } catch (MalformedDataException exception) {
            sendRefusal(originNode, requestId, ForwardRefusal.UNDECODABLE);
            return;
        }
        localOwner.accept(forwarded);
    }

    /** Tells the origin of {@code forwarded}, which may be this replica, that it was not appended. */
    public void sendRefusal(ForwardedWrite forwarded, ForwardRefusal refusal) {
        sendRefusal(forwarded.originNode(), forwarded.requestId(), refusal);
    }

    private void sendRefusal(int originNode, long requestId, ForwardRefusal refusal) {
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
        PendingWrite pending = forwardedWrites.remove(requestId);
        if (pending != null) {
            window.removeWrite(pending);
            switch (refusal) {
                case OVERLOADED -> pending.callback.accept(OVERLOADED);
                case DESTINATION_BLOCKED -> pending.callback.accept(DESTINATION_BLOCKED);
                case UNDECODABLE ->
                    pending.callback.accept(Reply.createRefusal(
                            Refusal.Kind.CONFLICT,
                            "The owner of shard=%d cannot decode the request, and may run an older release. The request had no effect."
                                    .formatted(replica.getShard())));
                case UNAVAILABLE -> deferWrite(pending);
                case NO_CAPACITY -> reads.add(() -> confirmRefusal(pending), pending.callback);
                case KEY_USED ->
                    reads.add(
                            () -> resolveResult(pending, machine.get().resolveRetry(pending.principal, pending.write)),
                            pending.callback);
            }
        }
    }

    /** The owner has counted unapplied writes that may have used no capacity, so only the confirmed state refuses a client. */
    private void confirmRefusal(PendingWrite pending) {
        MachineResponse refusal = machine.get().checkCapacity(pending.principal, pending.write, 0);
        resolveResult(pending, refusal == null ? new ApplyResult.Resubmit(true) : new ApplyResult.Ready(refusal));
    }

    /** Called when the first entry of {@code epoch} is applied: writes of earlier epochs can no longer commit. */
    public void onEpochStarted(long epoch) {
        unsentWrites.addAll(forwardedWrites.removeIf(pending -> pending.epoch < epoch));
        forwardUnsentWrites();
    }

    public long prefetchWrite(long requestId) {
        PendingWrite pending = forwardedWrites.get(requestId);
        return pending == null ? 0 : pending.forwardedNanos + pending.timerStartNanos;
    }

    public void onWriteApplied(long requestId, ApplyResult result) {
        PendingWrite pending = removeAppliedWrite(requestId);
        if (pending != null) {
            resolveResult(pending, result);
        }
    }

    public void onRetryApplied(long requestId) {
        if (fence != null && fence.requestId() == requestId) {
            fence = null;
            unsentWrites.addAll(forwardedWrites.removeIf(pending -> pending.requestId < requestId));
            return;
        }
        PendingWrite pending = removeAppliedWrite(requestId);
        if (pending != null) {
            resolveResult(pending, machine.get().resolveRetry(pending.principal, pending.write));
        }
    }

    private void resolveResult(PendingWrite pending, ApplyResult result) {
        results.resolveWriteResult(pending.principal.participantId(), result, pending.callback, resubmit -> {
            if (resubmit.delayed()) {
                deferWrite(pending);
            } else {
                forwardWrite(pending);
            }
        });
    }

    private @Nullable PendingWrite removeAppliedWrite(long requestId) {
        PendingWrite pending = forwardedWrites.remove(requestId);
        if (pending != null) {
            lastForwardedNanos = pending.forwardedNanos;
            lastAppliedNanos = context.getNowNanos();
            commitDelay.recordLatency(lastAppliedNanos - lastForwardedNanos);
            int weight = pending.windowWeight;
            window.removeWrite(pending);
            window.recordLatency(
                    lastAppliedNanos - lastForwardedNanos,
                    weight,
                    window.getUsedWeight() + (long) weight * waitingWrites.size());
        }
        return pending;
    }

    /** Records that the replica applied an entry that was {@code ageMillis} old while it served. */
    public void recordEntryAge(long ageMillis) {
        maxEntryAgeMillis = Math.max(maxEntryAgeMillis, ageMillis);
    }

    public WriteLoad.ReplicaLoad measureLoad() {
        GroupStatus status = replica.getGroupStatus();
        commitDelay.recordQuorum(status.term(), status.servingSiteMask());
        int writeCount = getOutstandingCount() + waitingWrites.size();
        // A replica without clients of its own has a backlog only in the log.
        long applyLagNanos = TimeUnit.MILLISECONDS.toNanos(maxEntryAgeMillis - MAX_COMMIT_MILLIS);
        maxEntryAgeMillis = 0;
        return new WriteLoad.ReplicaLoad(
                status.leaderNode() == NodeIds.NONE ? NodeIds.NONE : NodeIds.getSite(status.leaderNode()),
                Math.max(applyLagNanos, commitDelay.measureDelayNanos(writeCount == 0, context.getNowNanos())),
                writeCount);
    }

    public void onTick() {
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
        waitingWrites.expireWrites(context.getNowNanos());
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
        forwardedWrites
                .removeIf(pending -> getLastProgressNanos(pending) + COMMIT_TIMEOUT_NANOS <= timeNanos)
                .forEach(pending -> {
                    window.removeWrite(pending);
                    pending.callback.accept(Reply.Failed.INTERRUPTED);
                });
        forwardUnsentWrites();
        admitWaitingWrites();
    }

    /** While earlier writes are still being applied, {@code pending} is queued behind them. Sending it again would only lengthen that queue. */
    private long getLastProgressNanos(PendingWrite pending) {
        return lastForwardedNanos <= pending.forwardedNanos
                ? Math.max(pending.timerStartNanos, lastAppliedNanos)
                : pending.timerStartNanos;
    }

    private void forwardUnsentWrites() {
        for (int remaining = unsentWrites.size(); remaining > 0; remaining--) {
            forwardWrite(unsentWrites.remove());
        }
    }
}
