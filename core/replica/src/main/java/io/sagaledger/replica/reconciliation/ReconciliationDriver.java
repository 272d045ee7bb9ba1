package io.sagaledger.replica.reconciliation;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelPosition;
import io.sagaledger.replica.channel.ChannelSuspensions;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.Router;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The owner's work on suspended channels: it compares positions with each peer, has any loss reconciled, and logs the resumption. */
public final class ReconciliationDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReconciliationDriver.class);
    private static final long RETRY_NANOS = 100_000_000;
    /** Exceeds the commit of a resumption on a healthy network. */
    private static final long COMMIT_TIMEOUT_NANOS = 2_000_000_000;

    /** Each description for the control shard has a peer's whole settings, and stays in memory at least until the peer is resumed. */
    private static final long MAX_CONTROL_DESCRIPTION_BYTES = 4 << 20;

    private final HostContext context;
    private final ReplicaView replica;
    private final Supplier<ShardState> state;
    private final Router router;
    private final ResultResolver results;
    private final Consumer<ChannelControl> localOwner;
    /** By peer; {@link Long#MAX_VALUE} while an attempt runs. */
    private final long[] nextAttemptNanos;
    /**
     * By peer, the site whose replica of this shard calls the peer. Each failed call advances it, because a partition can separate the owner
     * from every replica of the peer without ending its ownership.
     */
    private final int[] callerSites;

    /** The peers whose latest attempt has asked for a description, while they are suspended. */
    private final BitSet describedPeers = new BitSet();

    /** The size of the latest description. The initial value allows a single request. */
    private long descriptionBytes = MAX_CONTROL_DESCRIPTION_BYTES;

    public ReconciliationDriver(
            HostContext context,
            ReplicaView replica,
            Supplier<ShardState> state,
            Router router,
            ResultResolver results,
            Consumer<ChannelControl> localOwner) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.router = router;
        this.results = results;
        this.localOwner = localOwner;
        nextAttemptNanos = new long[context.getTopology().sharding().getGroupCount()];
        Arrays.fill(nextAttemptNanos, Long.MIN_VALUE);
        callerSites = new int[nextAttemptNanos.length];
        Arrays.fill(callerSites, context.getSite());
    }

    public void onTick() {
        if (!replica.isOwner()) {
            return;
        }
        ChannelSuspensions suspensions = getSuspensions();
        for (int peer = suspensions.findSuspendedPeer(0); peer >= 0; peer = suspensions.findSuspendedPeer(peer + 1)) {
            if (context.getNowNanos() >= nextAttemptNanos[peer]) {
                nextAttemptNanos[peer] = Long.MAX_VALUE;
                describedPeers.clear(peer);
                new Attempt(peer).inspectPeer(Call.InspectChannel.NO_DESCRIPTION);
            }
        }
    }

    private boolean tryAdmitDescription(int peer) {
        if (replica.getShard() != context.getTopology().sharding().getControlShard()) {
            return true;
        }
        long openCount =
                describedPeers.stream().filter(getSuspensions()::isSuspended).count();
        describedPeers.set(peer, openCount * descriptionBytes < MAX_CONTROL_DESCRIPTION_BYTES);
        return describedPeers.get(peer);
    }

    private ChannelSuspensions getSuspensions() {
        return state.get().getChannels().getSuspensions();
    }

    private ChannelReconciler getReconciler() {
        return state.get().getMachine().getChannelReconciler();
    }

    /** Lasts for one epoch at most, in which the log has either every control that it proposes or none after the first missing one. */
    private final class Attempt {
        private final int peer;
        private final ChannelPosition local;
        private final long epoch = state.get().getPosition().term();
        private @Nullable ChannelPosition remote;

        Attempt(int peer) {
            this.peer = peer;
            local = getSuspensions().getPosition(peer);
        }

        void inspectPeer(long startMillis) {
            var inspection = new Call.InspectChannel(replica.getShard(), local, startMillis);
            Consumer<Reply> callback = reply -> onReply(reply, startMillis);
            if (callerSites[peer] == context.getSite()) {
                router.callShard(peer, inspection, callback);
            } else {
                int follower = context.getTopology().getNode(replica.getShard(), callerSites[peer]);
                router.callNode(follower, replica.getShard(), new Call.RelayInspection(peer, inspection), callback);
            }
        }

        private void onReply(Reply reply, long startMillis) {
            if (!isCurrent()) {
                endAttempt(RETRY_NANOS);
            } else if (reply instanceof Reply.ChannelInspected inspected) {
                onInspected(inspected, startMillis);
            } else {
                callerSites[peer] = (callerSites[peer] + 1) % NodeIds.SITE_COUNT;
                endAttempt(RETRY_NANOS);
            }
        }

        private void onInspected(Reply.ChannelInspected inspected, long startMillis) {
            ChannelPosition position = inspected.position();
            if (position.generation() > local.peerGeneration()) {
                localOwner.accept(new ChannelControl.Suspend(peer, position.generation(), position.divergenceMillis()));
            }
            if (!local.matchesGenerations(position) || (remote != null && !remote.equals(position))) {
                endAttempt(RETRY_NANOS);
            } else if (!local.showsLoss(position)) {
                resumeChannels(inspected);
            } else if (remote == null && !tryAdmitDescription(peer)) {
                endAttempt(RETRY_NANOS);
            } else if (remote == null) {
                remote = position;
                LOGGER.warn(
                        "The channels between shard={} and peerShard={} lost messages; reconciling",
                        replica.getShard(),
                        peer);
                inspectPeer(getReconciler()
                        .selectStartMillis(peer, Math.min(local.divergenceMillis(), position.divergenceMillis())));
            } else {
                descriptionBytes = inspected.description().length;
                results.readHistory(
                        getReconciler().compareEffects(peer, startMillis, inspected.description()),
                        comparison -> onCompared(inspected, comparison),
                        _ -> endAttempt(COMMIT_TIMEOUT_NANOS));
            }
        }

        private void onCompared(Reply.ChannelInspected inspected, ChannelReconciler.Comparison comparison) {
            if (!isCurrent()) {
                endAttempt(RETRY_NANOS);
                return;
            }
            localOwner.accept(new ChannelControl.Findings(peer, local, comparison.findings()));
            if (comparison.endMillis() == ChannelReconciler.END_OF_TIME) {
                resumeChannels(inspected);
            } else {
                inspectPeer(comparison.endMillis());
            }
        }

        private void resumeChannels(Reply.ChannelInspected inspected) {
            localOwner.accept(new ChannelControl.Resume(peer, local, inspected.position(), inspected.cutNumber()));
            callerSites[peer] = context.getSite();
            endAttempt(COMMIT_TIMEOUT_NANOS);
        }

        private boolean isCurrent() {
            return replica.isOwner()
                    && state.get().getPosition().term() == epoch
                    && getSuspensions().isSuspendedAt(peer, local);
        }

        private void endAttempt(long delayNanos) {
            nextAttemptNanos[peer] = context.getNowNanos() + delayNanos;
        }
    }
}
