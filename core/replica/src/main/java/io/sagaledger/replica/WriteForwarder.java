package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.Answer;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Forwards a replica's client writes to the owner and recognizes them in the replica's own log. */
final class WriteForwarder {
    private static final long COMMIT_TIMEOUT_NANOS = 8_000_000_000L;
    private static final Refusal[] REFUSALS = Refusal.values();
    static final Reply OVERLOADED =
            Reply.createProblem(ErrorCode.OVERLOADED, "The shard is at its capacity. The request had no effect.");

    private final HostContext context;
    private final Replica replica;
    private final OutcomeWaiters waiters;
    private final IdMap<PendingWrite> forwardedWrites = new IdMap<>();
    /** Writes that are certainly not in the log. */
    private final ArrayDeque<PendingWrite> unsentWrites = new ArrayDeque<>();

    private final WriteWindow window;
    private final AdmissionQueue waitingWrites = new AdmissionQueue();

    private @Nullable PeerLink monitoredLink;
    private int interruptionCount;
    private long lastRequestId;

    WriteForwarder(HostContext context, Replica replica, OutcomeWaiters waiters) {
        this.context = context;
        this.replica = replica;
        this.waiters = waiters;
        this.window = new WriteWindow(context.getConfig().minWriteWindow());
        this.lastRequestId = context.createIdOrigin();
    }

    /** Decisions finish admitted sagas and settings come from the operator, so only writes to accounts wait for the window. */
    void submitWrite(Principal principal, Request.Write write, Consumer<Reply> callback) {
        var pending = new PendingWrite(principal, write, callback, context.getNowNanos());
        if (write instanceof Request.ForAccount && (waitingWrites.size() > 0 || isWindowFull())) {
            waitingWrites.addOrRefuse(pending, context.getNowNanos());
        } else {
            forwardWrite(pending);
        }
    }

    /** Forwards the writes for which the window has capacity. A replica that does not serve returns all of them to their routers. */
    void admitWaitingWrites() {
        while (waitingWrites.size() > 0 && !(replica.isServing() && isWindowFull())) {
            forwardWrite(waitingWrites.admitWrite(context.getNowNanos()));
        }
    }

    private boolean isWindowFull() {
        return getOutstandingCount() >= window.getSize();
    }

    private int getOutstandingCount() {
        return forwardedWrites.size() + unsentWrites.size();
    }

    private void forwardWrite(PendingWrite pending) {
        GroupStatus status = replica.getGroupStatus();
        if (!replica.isServing() || context.getNowNanos() > pending.timerStartNanos + COMMIT_TIMEOUT_NANOS) {
            pending.callback.accept(Reply.Failed.NOT_SERVING);
            return;
        }
        if (status.leaderNode() == NodeIds.NONE) {
            unsentWrites.add(pending);
            return;
        }
        pending.epoch = status.term();
        pending.forwardedNanos = context.getNowNanos();
        var forwarded = new ForwardedWrite(
                context.getConfig().node(), ++lastRequestId, pending.epoch, pending.principal, pending.write);
        forwardedWrites.add(forwarded.requestId(), pending);
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            replica.getOwnership().admitWrite(forwarded);
        } else {
            forwarded.writeTo(leader.beginMessage(MessageType.FORWARD, replica.getShard()));
        }
    }

    /** Tells the origin of {@code forwarded}, which may be this replica, that it was not appended. */
    void sendRefusal(ForwardedWrite forwarded, Refusal refusal) {
        if (forwarded.originNode() == context.getConfig().node()) {
            handleRefusal(forwarded.requestId(), refusal);
            return;
        }
        ByteWriter message = context.beginMessage(forwarded.originNode(), MessageType.REFUSAL, replica.getShard());
        message.writeLong(forwarded.requestId());
        message.writeEnum(refusal);
    }

    void onRefusal(ByteReader message) {
        handleRefusal(message.readLong(), message.readEnum(REFUSALS));
    }

    private void handleRefusal(long requestId, Refusal refusal) {
        PendingWrite pending = forwardedWrites.remove(requestId);
        if (pending != null) {
            switch (refusal) {
                case OVERLOADED -> pending.callback.accept(OVERLOADED);
                case UNAVAILABLE -> unsentWrites.add(pending);
            }
        }
    }

    /** Called when the first entry of {@code epoch} is applied: writes of earlier epochs can no longer commit. */
    void onEpochStarted(long epoch) {
        unsentWrites.addAll(forwardedWrites.removeIf(pending -> pending.epoch < epoch));
        forwardUnsentWrites();
    }

    void onWriteApplied(long requestId, Answer answer) {
        PendingWrite pending = removeAppliedWrite(requestId);
        if (pending == null) {
            return;
        }
        if (answer instanceof Answer.Retry) {
            unsentWrites.add(pending);
        } else {
            replica.getAnswers()
                    .resolveAnswer(
                            answer,
                            response -> waiters.replyWhenFinal(pending.write, response, pending.callback),
                            pending.callback);
        }
    }

    void onRetryApplied(long requestId) {
        PendingWrite pending = removeAppliedWrite(requestId);
        if (pending == null) {
            return;
        }
        Answer answer = replica.getMachine().resolveRetry(pending.principal, (Request.KeyedWrite) pending.write);
        replica.getAnswers().resolveAnswer(answer, response -> onOriginalRead(pending, response), pending.callback);
    }

    private @Nullable PendingWrite removeAppliedWrite(long requestId) {
        PendingWrite pending = forwardedWrites.remove(requestId);
        if (pending != null) {
            window.recordLatency(
                    context.getNowNanos() - pending.forwardedNanos, getOutstandingCount() + waitingWrites.size());
        }
        return pending;
    }

    private void onOriginalRead(PendingWrite pending, Response response) {
        if (response instanceof Response.Problem problem && problem.code() == ErrorCode.TRANSFER_NOT_FOUND) {
            // The write that reserved the key stored nothing, or only had the same hash.
            forwardWrite(pending);
        } else {
            waiters.replyWhenFinal(pending.write, response, pending.callback);
        }
    }

    void onTick() {
        PeerLink leader = replica.findLinkToLeader();
        if (leader != null) {
            if (leader.equals(monitoredLink) && leader.getInterruptionCount() != interruptionCount) {
                interruptWrites(_ -> true);
            }
            interruptionCount = leader.getInterruptionCount();
            monitoredLink = leader;
            if (!forwardedWrites.isEmpty()) {
                leader.pingIfDue();
            }
        }
        forwardUnsentWrites();
        waitingWrites.expireWrites(context.getNowNanos());
    }

    /** Fails the writes whose deadline is not after {@code timeNanos}. */
    void expireWrites(long timeNanos) {
        interruptWrites(pending -> pending.timerStartNanos + COMMIT_TIMEOUT_NANOS <= timeNanos);
        forwardUnsentWrites();
        admitWaitingWrites();
    }

    private void interruptWrites(Predicate<PendingWrite> predicate) {
        forwardedWrites.removeIf(predicate).forEach(pending -> pending.callback.accept(Reply.Failed.INTERRUPTED));
    }

    private void forwardUnsentWrites() {
        for (int remaining = unsentWrites.size(); remaining > 0; remaining--) {
            forwardWrite(unsentWrites.remove());
        }
    }
}
