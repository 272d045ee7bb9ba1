package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.Sharding;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a shard: applies the committed log and connects it to clients, channels and ownership. */
final class Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private final HostContext context;
    private final int shard;
    private final ShardStore store;
    private final MachineConfig machineConfig;
    private final ApplyObserver observer = new Observer();
    private final ResultResolver results;
    private final OutcomeWaiters waiters;
    private final WriteForwarder writes;
    private final ReadBarrierQueue reads;
    private final CutParticipant cuts;
    private final CallExecutor calls;
    private final Ownership ownership;
    private final BackupSource backupSource;
    private final ChannelSender sender;
    private final ChannelReceiver receiver;
    private final Checkpointer checkpointer;
    private final StateHashComparator hashes;
    private final ServingPolicy servingPolicy;

    private ShardState state;
    private EntryApplier applier;
    private GroupStatus status = new GroupStatus(0, NodeIds.NONE, Long.MIN_VALUE, false, true, 0, true);
    private long publishedSettingsVersion = -1;
    private boolean serving;
    private boolean installing;
    private boolean closed;

    Replica(HostContext context, int shard, ShardStore store, EndpointScheduler endpoints) {
        this.context = context;
        this.shard = shard;
        this.store = store;
        Sharding sharding = context.getTopology().sharding();
        machineConfig = new MachineConfig(shard, sharding, context.getConfig().keyHashSeed());
        waiters = new OutcomeWaiters(context);
        results = new ResultResolver(store, waiters);
        writes = new WriteForwarder(context, this);
        reads = new ReadBarrierQueue(context, this);
        cuts = new CutParticipant(context, this);
        calls = new CallExecutor(context.getProtocol(), this, writes, reads, cuts);
        ownership = new Ownership(context, this, endpoints);
        backupSource = new BackupSource(context, this, reads, cuts);
        sender = new ChannelSender(context, this);
        receiver = new ChannelReceiver(context, this);
        checkpointer = new Checkpointer(context, this);
        hashes = new StateHashComparator(context, shard);
        servingPolicy = new ServingPolicy(context);
        ShardState restored = store.loadCheckpoint(this::restoreState);
        state = restored != null
                ? restored
                : new ShardState(
                        LogPosition.INITIAL,
                        new ChannelState(sharding.getGroupCount()),
                        context.getProtocol().createMachine(machineConfig, store, this::handleEffect));
        onStateReplaced();
    }

    int getShard() {
        return shard;
    }

    ShardStore getStore() {
        return store;
    }

    ShardState getState() {
        return state;
    }

    ReplicatedStateMachine getMachine() {
        return state.getMachine();
    }

    ChannelState getChannels() {
        return state.getChannels();
    }

    CallExecutor getCalls() {
        return calls;
    }

    Ownership getOwnership() {
        return ownership;
    }

    ResultResolver getResults() {
        return results;
    }

    BackupSource getBackupSource() {
        return backupSource;
    }

    Checkpointer getCheckpointer() {
        return checkpointer;
    }

    ChannelSender getSender() {
        return sender;
    }

    ChannelReceiver getReceiver() {
        return receiver;
    }

    GroupStatus getGroupStatus() {
        return status;
    }

    @Nullable
    Owner getOwner() {
        return ownership.getOwner();
    }

    boolean isServing() {
        return serving;
    }

    boolean isInstallingSnapshot() {
        return installing;
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns null if the leader is unknown or is this replica. */
    @Nullable
    PeerLink findLinkToLeader() {
        int leader = status.leaderNode();
        return leader == NodeIds.NONE || leader == context.getConfig().node()
                ? null
                : context.getLinkToReplica(leader, shard);
    }

    ShardStatus getStatus() {
        LogPosition position = state.getPosition();
        boolean owned = status.leaderNode() != NodeIds.NONE && status.term() == position.term();
        Owner owner = getOwner();
        boolean lease = owner != null ? owner.hasLease() : owned && status.hasQuorum();
        return new ShardStatus(
                shard,
                context.getConfig().node(),
                owned ? NodeIds.getSite(status.leaderNode()) : -1,
                position.term(),
                lease,
                Math.max(0, status.commitIndex() - position.index()),
                status.recovering() || installing,
                serving,
                getMachine().getFeatureLevel(),
                context.getConfig().featureLevels().maxSupportedLevel(),
                getMachine().getStatistics());
    }

    void refuseWrite(ForwardedWrite forwarded, ForwardRefusal refusal) {
        writes.sendRefusal(forwarded, refusal);
    }

    void onMessage(PeerLink link, MessageType type, ByteReader message) {
        switch (type) {
            case FORWARD ->
                ownership.admitWrite(ForwardedWrite.readFrom(link.getNode(), message, context.getProtocol()));
            case REFUSAL -> writes.onRefusal(message);
            case PROPOSE_CUT -> {
                Owner owner = getOwner();
                if (owner != null) {
                    owner.addCut(message.readVarLong());
                }
            }
            case STATE_HASH ->
                hashes.recordHash(NodeIds.getSite(link.getNode()), message.readVarLong(), message.readLong());
            case CHANNEL_MESSAGE -> receiver.onMessage(link, message);
            case RELAYED_MESSAGE -> receiver.onRelayedMessage(link, ChannelMessage.readFrom(message));
            case CHANNEL_PROBE -> receiver.onProbe(link, message.readVarInt());
            case CHANNEL_POSITION ->
                sender.onPosition(link.getNode(), message.readVarInt(), message.readVarLong(), message.readVarLong());
            case RELAY_OFFER -> receiver.onRelayOffer(link, message.readVarInt(), message.readVarLong());
            case RELAY_REQUEST -> receiver.onRelayRequest(message.readVarInt(), message.readVarLong());
            case PING, PONG, CALL, REPLY ->
                throw new IllegalArgumentException("type=%s is not addressed to a replica".formatted(type));
        }
    }

    void onCommitted(LogEntry entry) {
        LogPosition previous = state.getPosition();
        boolean newEpoch = entry.term() != previous.term();
        if (newEpoch) {
            ownership.removeOwner();
        }
        store.advanceTime(entry.timeMillis());
        applier.applyEntry(entry);
        Owner owner = getOwner();
        if (owner != null) {
            owner.onEntryApplied(entry);
        }
        if (newEpoch) {
            ownership.updateOwner();
            writes.onEpochStarted(entry.term());
        }
        long ageMillis = context.getClusterTimeMillis() - entry.timeMillis();
        if (serving) {
            context.recordEntryAge(ageMillis);
        }
        if (!servingPolicy.recordAppliedEntry(ageMillis) && serving) {
            stopServing();
        }
        publishSettings();

        checkpointer.onEntryApplied(entry);
        hashes.onEntryApplied(previous, state);
        context.getConsensus().onApplied(shard, entry.index());
    }

    void onStatusChanged(GroupStatus newStatus) {
        boolean mayServe = servingPolicy.recordStatus(status, newStatus);
        status = newStatus;
        ownership.updateOwner();
        if (serving && !mayServe) {
            stopServing();
        }
    }

    void onReadBarrier(long token) {
        reads.onBarrier(token);
    }

    /** Returns every waiting call to its router, which tries another replica. */
    private void stopServing() {
        serving = false;
        writes.expireWrites(Long.MAX_VALUE);
        reads.expireReads(Long.MAX_VALUE);
        cuts.expireCuts(Long.MAX_VALUE);
        waiters.interruptAll();
    }

    void close() {
        closed = true;
        ownership.removeOwner();
        stopServing();
        results.interruptAll();
    }

    void onSnapshotNeeded(int sourceNode) {
        installing = true;
        stopServing();
        context.getInstallations().addInstallation(() -> startInstallation(sourceNode));
    }

    private void startInstallation(int sourceNode) {
        if (closed) {
            finishInstallation(null);
            return;
        }
        checkpointer.runWhenIdle(() -> store.installSnapshot(
                sourceNode,
                state.getPosition().index(),
                this::restoreState,
                this::finishInstallation,
                () -> finishInstallation(null)));
    }

    private void finishInstallation(@Nullable ShardState installed) {
        installing = false;
        context.getInstallations().onInstallationFinished(installed != null);
        if (closed) {
            return;
        }
        if (installed == null) {
            context.getConsensus().onSnapshotFailed(shard);
            return;
        }
        state = installed;
        onStateReplaced();
        LogPosition position = installed.getPosition();
        LOGGER.info("Installed a snapshot of shard={} at index={}", shard, position.index());
        context.getConsensus().onSnapshotInstalled(shard, position.index(), position.term(), position.timeMillis());
    }

    private ShardState restoreState(LogPosition position, Supplier<ByteReader> chunks) {
        RuntimeState runtime = RuntimeState.restore(shard, context.getConfig().featureLevels(), chunks);
        return new ShardState(
                position,
                runtime.getChannels(),
                context.getProtocol().restoreMachine(machineConfig, store, this::handleEffect, chunks));
    }

    private void onStateReplaced() {
        applier = new EntryApplier(
                context.getProtocol(), context.getConfig().featureLevels(), shard, context.getSite(), state, observer);
        sender.onStateReplaced();
        publishSettings();
    }

    private void publishSettings() {
        MachineSettings settings = getMachine().getSettings();
        if (settings.version() != publishedSettingsVersion) {
            publishedSettingsVersion = settings.version();
            context.getEnvironment().onSettings(settings);
        }
    }

    void onTick() {
        if (!serving && !installing && servingPolicy.canStartServing(status, state.getPosition())) {
            serving = true;
        } else if (serving && servingPolicy.isLeaderOverdue(status)) {
            stopServing();
        }

        writes.onTick();
        cuts.onTick();
        if (serving) {
            sender.onTick();
        }
        receiver.onTick();
        Owner owner = getOwner();
        if (owner != null) {
            owner.onTick();
        }
    }

    void expireCalls() {
        writes.expireWrites(context.getNowNanos());
        reads.expireReads(context.getNowNanos());
        cuts.expireCuts(context.getNowNanos());
        backupSource.expireRegistration();
        waiters.expireWaiters();
    }

    /** Passes the batched work to consensus, and returns when to call again. */
    long flushOutput() {
        reads.flushReads();
        writes.admitWaitingWrites();
        Owner owner = getOwner();
        return owner == null ? Long.MAX_VALUE : owner.flushDecisions();
    }

    private void handleEffect(Effect effect) {
        switch (effect) {
            case Effect.SendMessage(int destination, ByteWriter message) ->
                sender.sendMessage(destination, getChannels().appendMessage(destination, message));
            case Effect.CallEndpoint(EndpointCall call) -> ownership.addEndpointCall(call);
            case Effect.NotifyWaiter notification -> waiters.notifyWaiters(notification);
        }
    }

    private final class Observer implements ApplyObserver {
        @Override
        public void onWriteApplied(long requestId, MachineRequest write, @Nullable ApplyResult result) {
            Owner owner = getOwner();
            if (owner != null && write.getIdempotency() == Idempotency.KEYED) {
                owner.onKeyedWriteApplied();
            }
            if (result != null) {
                writes.onWriteApplied(requestId, result);
            }
        }

        @Override
        public void onRetryApplied(long requestId) {
            writes.onRetryApplied(requestId);
        }

        @Override
        public void onCuts(long firstCutNumber, long lastCutNumber) {
            cuts.onCuts(firstCutNumber, lastCutNumber);
            backupSource.onCut(lastCutNumber);
        }
    }
}
