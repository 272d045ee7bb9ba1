package io.sagaledger.replica;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.Answer;
import io.sagaledger.engine.ApprovalTask;
import io.sagaledger.engine.SagaConfig;
import io.sagaledger.engine.SagaMachine;
import io.sagaledger.engine.SagaMachines;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.ShardStatus;
import io.sagaledger.model.Sharding;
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
    private final SagaConfig sagaConfig;
    private final ApplyObserver observer = new Observer();
    private final AnswerResolver answers;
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
    private GroupStatus status = new GroupStatus(0, NodeIds.NONE, Long.MIN_VALUE, false, true, 0, true);
    private long publishedSettingsVersion = -1;
    private boolean serving;
    private boolean installing;
    private boolean closed;

    Replica(HostContext context, int shard, ShardStore store, ApprovalScheduler approvals) {
        this.context = context;
        this.shard = shard;
        this.store = store;
        Sharding sharding = context.getTopology().sharding();
        sagaConfig = new SagaConfig(shard, sharding, context.getConfig().keyHashSeed());
        answers = new AnswerResolver(store);
        waiters = new OutcomeWaiters(context);
        writes = new WriteForwarder(context, this, waiters);
        reads = new ReadBarrierQueue(context, this);
        cuts = new CutParticipant(context, this);
        calls = new CallExecutor(this, writes, reads, cuts);
        ownership = new Ownership(context, this, approvals);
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
                        SagaMachines.create(sagaConfig, store, observer));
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

    SagaMachine getMachine() {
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

    AnswerResolver getAnswers() {
        return answers;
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
                getMachine().getStatistics());
    }

    void refuseWrite(ForwardedWrite forwarded, Refusal refusal) {
        writes.sendRefusal(forwarded, refusal);
    }

    void onMessage(PeerLink link, MessageType type, ByteReader message) {
        switch (type) {
            case FORWARD -> ownership.admitWrite(ForwardedWrite.readFrom(link.getNode(), message));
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
        state.applyEntry(entry, context.getSite(), observer);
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
        waiters.onEntryApplied(getMachine());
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
        answers.interruptAll();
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
        return new ShardState(
                position, ChannelState.restore(chunks), SagaMachines.restore(sagaConfig, store, observer, chunks));
    }

    private void onStateReplaced() {
        sender.onStateReplaced();
        publishSettings();
    }

    private void publishSettings() {
        Settings settings = getMachine().getSettings();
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

    private final class Observer implements ApplyObserver {
        @Override
        public void sendMessage(int destinationShard, ByteWriter message) {
            sender.sendMessage(destinationShard, getChannels().appendMessage(destinationShard, message));
        }

        @Override
        public boolean isWatched(long sequence) {
            return waiters.isWatched(sequence);
        }

        @Override
        public void onTransferChanged(Response.Transfer transfer) {
            waiters.onTransferChanged(transfer);
        }

        @Override
        public boolean isOwner() {
            return getOwner() != null;
        }

        @Override
        public void onApprovalTask(ApprovalTask task) {
            ownership.addApprovalTask(task);
        }

        @Override
        public void onWriteApplied(long requestId, Request.Write write, @Nullable Answer answer) {
            Owner owner = getOwner();
            if (owner != null && write instanceof Request.KeyedWrite) {
                owner.onKeyedWriteApplied();
            }
            if (answer != null) {
                writes.onWriteApplied(requestId, answer);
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
