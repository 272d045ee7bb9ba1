package io.sagaledger.replica.host;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.LogPosition;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.ShardStatus;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.admission.ForwardFence;
import io.sagaledger.replica.admission.SurgeDetector;
import io.sagaledger.replica.admission.WriteForwarder;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelExchange;
import io.sagaledger.replica.channel.ChannelPorts;
import io.sagaledger.replica.channel.ChannelReceiver;
import io.sagaledger.replica.channel.ChannelSender;
import io.sagaledger.replica.channel.ChannelState;
import io.sagaledger.replica.checkpoint.Checkpointer;
import io.sagaledger.replica.checkpoint.InstallationPacer;
import io.sagaledger.replica.cut.BackupSource;
import io.sagaledger.replica.cut.CutParticipant;
import io.sagaledger.replica.endpoint.EndpointScheduler;
import io.sagaledger.replica.log.ApplyObserver;
import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.log.EntryDecoder;
import io.sagaledger.replica.log.RuntimeState;
import io.sagaledger.replica.log.ShardState;
import io.sagaledger.replica.log.StateHashComparator;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.replica.machine.IrrevocableMessage;
import io.sagaledger.replica.machine.MachineConfig;
import io.sagaledger.replica.machine.MachineMessage;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.ownership.CapacityExchange;
import io.sagaledger.replica.ownership.OwnerPorts;
import io.sagaledger.replica.ownership.Ownership;
import io.sagaledger.replica.ownership.UploadDelegation;
import io.sagaledger.replica.reconciliation.ChannelInspector;
import io.sagaledger.replica.reconciliation.ReconciliationDriver;
import io.sagaledger.replica.result.DisclosureGate;
import io.sagaledger.replica.result.OutcomeWaiters;
import io.sagaledger.replica.result.ReadBarrierQueue;
import io.sagaledger.replica.result.ResultResolver;
import io.sagaledger.replica.routing.Call;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import io.sagaledger.replica.routing.Router;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a shard: applies the committed log and connects it to clients, channels and ownership. */
final class ShardReplica implements ReplicaView {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);

    private final HostContext context;
    private final int shard;
    private final ShardStore store;
    private final InstallationPacer installations;
    private final EntryDecoder decoder;
    private final MachineConfig machineConfig;
    private final ApplyObserver observer = new Observer();
    private final ResultResolver results;
    private final OutcomeWaiters waiters;
    private final DisclosureGate gate;
    private final WriteForwarder writes;
    private final ReadBarrierQueue reads;
    private final LogTimeQueue timedReads;
    private final CutParticipant cuts;
    private final CallExecutor calls;
    private final Ownership ownership;
    private final CapacityExchange capacity;
    private final UploadDelegation uploads;
    private final BackupSource backupSource;
    private final ChannelSender sender;
    private final ChannelReceiver receiver;
    private final ReconciliationDriver reconciliation;
    private final Checkpointer checkpointer;
    private final StateHashComparator hashes;

    private ShardState state;
    private @Nullable EntryApplier applier;

    /** The last status of a machine that was released for an installation, until the snapshot replaces it. */
    private @Nullable ShardStatus releasedStatus;
    /** The thread that posts endpoint calls reads its lease. */
    private volatile GroupStatus status = GroupStatus.INITIAL;

    private long publishedSettingsVersion = -1;
    private boolean serving;
    private boolean installing;
    private boolean closed;

    ShardReplica(
            HostContext context,
            int shard,
            ShardStore store,
            Router router,
            ReplyDispatcher replies,
            EndpointScheduler endpoints,
            InstallationPacer installations,
            SurgeDetector surges,
            EntryDecoder decoder,
            ChannelExchange channels) {
        this.decoder = decoder;
        this.context = context;
        this.shard = shard;
        this.store = store;
        this.installations = installations;
        Sharding sharding = context.getTopology().sharding();
        machineConfig = new MachineConfig(shard, sharding, context.getConfig().keyHashSeed());
        var channelPorts = new ChannelPorts(
                this,
                this::getChannels,
                () -> state.getPosition().term(),
                () -> getMachine().getFeatureLevel());
        sender = channels.addSender(channelPorts);
        receiver = channels.addReceiver(channelPorts);
        gate = new DisclosureGate(context, sender, this::isServing, replies);
        waiters = new OutcomeWaiters(context, replies, gate);
        results = new ResultResolver(
                store,
                waiters,
                replies,
                gate,
                () -> state.getChannels().getSuspensions().captureGenerations(shard));
        reads = new ReadBarrierQueue(context, shard, this::getMachine, replies);
        writes = new WriteForwarder(
                context,
                this,
                this::getMachine,
                results,
                reads,
                replies,
                surges,
                this::admitWrite,
                router::routeWithoutResponse);
        timedReads = new LogTimeQueue(context, this, this::getState, this::addFence);
        cuts = new CutParticipant(context, this, this::getState, results, this::addCut);
        calls = new CallExecutor(
                context.getProtocol(),
                context.getConfig().featureLevels().getMinActiveLevel(),
                this,
                this::getMachine,
                results,
                replies,
                writes,
                reads,
                timedReads,
                cuts,
                new ChannelInspector(this, this::getState, router, results, this::addChannelControl));
        reconciliation =
                new ReconciliationDriver(context, this, this::getState, router, results, this::addChannelControl);
        ownership = new Ownership(
                context,
                new OwnerPorts(this, this::getState, store, sender, receiver, gate, writes::sendRefusal),
                endpoints);
        capacity = new CapacityExchange(context, this, this::getMachine, ownership::tryAddWrite);
        uploads = new UploadDelegation(context, this, ownership, store);
        backupSource = new BackupSource(context, this, this::getState, store, reads, cuts, uploads::isUploader);
        checkpointer = new Checkpointer(context, this, this::getState, store);
        hashes = new StateHashComparator(context, shard);

        ShardState restored = store.loadCheckpoint(this::restoreState);
        state = restored != null
                ? restored
                : new ShardState(
                        LogPosition.INITIAL,
                        new ChannelState(sharding.getGroupCount()),
                        context.getProtocol().createMachine(machineConfig, store, this::handleEffect));
        onStateReplaced();
    }

    @Override
    public int getShard() {
        return shard;
    }

    ShardState getState() {
        return state;
    }

    private ReplicatedStateMachine getMachine() {
        return state.getMachine();
    }

    private ChannelState getChannels() {
        return state.getChannels();
    }

    BackupSource getBackupSource() {
        return backupSource;
    }

    Checkpointer getCheckpointer() {
        return checkpointer;
    }

    @Override
    public GroupStatus getGroupStatus() {
        return status;
    }

    @Override
    public boolean isOwner() {
        return ownership.isOwner();
    }

    @Override
    public boolean isServing() {
        return serving;
    }

    @Override
    public boolean isAwaitingCheckpoint() {
        return checkpointer.isPending();
    }

    @Override
    public boolean isInstallingSnapshot() {
        return installing;
    }

    @Override
    public @Nullable PeerLink findLinkToLeader() {
        int leader = status.leaderNode();
        return leader == NodeIds.NONE || leader == context.getConfig().node()
                ? null
                : context.getLinkToReplica(leader, shard);
    }

    ShardStatus getStatus() {
        LogPosition position = state.getPosition();
        boolean owned = status.leaderNode() != NodeIds.NONE && status.term() == position.term();
        boolean lease = isOwner() ? ownership.hasLease() : owned && status.hasQuorum();
        return new ShardStatus(
                shard,
                context.getConfig().node(),
                owned ? NodeIds.getSite(status.leaderNode()) : -1,
                position.term(),
                lease,
                Math.max(0, status.commitIndex() - position.index()),
                status.recovering() || installing,
                serving,
                serving && status.health() == Health.HEALTHY,
                status.servingSiteMask(),
                releasedStatus == null ? getMachine().getFeatureLevel() : releasedStatus.featureLevel(),
                context.getConfig().featureLevels().maxSupportedLevel(),
                releasedStatus == null ? getMachine().getStatistics() : releasedStatus.statistics());
    }

    void executeCall(Call call, Consumer<Reply> callback) {
        if (call instanceof Call.GetStatus) {
            callback.accept(new Reply.Status(getStatus()));
        } else {
            calls.executeCall(call, callback);
        }
    }

    void executeRequest(RequestRow request, int sink, long callId) {
        calls.executeRequest(request, sink, callId);
    }

    void admitWrite(int originNode, long requestId, long epoch, RequestRow write) {
        ownership.admitWrite(originNode, requestId, epoch, write);
    }

    private void addFence(int originNode, ForwardFence fence) {
        ownership.addFence(originNode, fence);
    }

    private void addCut(long cutNumber) {
        ownership.addCut(cutNumber);
    }

    private void addChannelControl(ChannelControl control) {
        ownership.addChannelControl(control);
    }

    void onMessage(PeerLink link, MessageType type, ByteReader message) {
        switch (type) {
            case FORWARD_FENCE -> ownership.addFence(link.getNode(), ForwardFence.readFrom(message));

            case REFUSAL -> writes.onRefusal(message);
            case PROPOSE_CUT -> addCut(message.readVarLong());
            case PROPOSE_SUSPENSION -> addChannelControl(ChannelControl.readFrom(message));
            case STATE_HASH ->
                hashes.recordHash(
                        NodeIds.getSite(link.getNode()),
                        message.readVarLong(),
                        message.readVarLong(),
                        message.readLong());
            case CAPACITY -> capacity.onReport(NodeIds.getSite(link.getNode()), message);
            case APPLY_LAG -> writes.getApplyLags().onReport(NodeIds.getSite(link.getNode()), message);
            case UPLOAD_OFFER -> uploads.onOffer(link, message);
            case UPLOAD_GRANT -> uploads.onGrant(message.readVarLong());
            case PROPOSE_ARCHIVE_UPDATE -> uploads.onProposal(message);
            case PING, PONG, CALL, REPLY, REQUEST_ROW, RESPONSE_ROW, FORWARD, CHANNEL_ROWS ->
                throw new IllegalArgumentException("type=%s is not addressed to a replica".formatted(type));
        }
    }

    void onCommitted(LogEntry entry) {
        LogPosition previous = state.getPosition();
        boolean newEpoch = entry.term() != previous.term();
        if (newEpoch) {
            ownership.removeOwner();
            store.setAppliedTerm(entry.term());
        }
        advanceStoreTime(entry.timeMillis());
        gate.beginEntry(entry.timeMillis(), store.getNextOffset());
        Objects.requireNonNull(applier).applyEntry(entry);
        sender.onEntryApplied();
        receiver.onEntryApplied(entry);
        waiters.deliverNotifications();
        ownership.onEntryApplied(entry);
        if (newEpoch) {
            ownership.updateOwner();
            writes.onEpochStarted(entry.term());
        }
        writes.getApplyLags().onEntryApplied(entry.timeMillis(), entry.payload().length);
        publishSettings();
        timedReads.onEntryApplied();

        checkpointer.onEntryApplied(entry);
        hashes.onEntryApplied(previous, state);
        context.getConsensus().onApplied(shard, entry.index());
    }

    void onStatusChanged(GroupStatus newStatus) {

        status = newStatus;
        ownership.updateOwner();
        if (serving && !status.health().canServe()) {
            stopServing();
        }
    }

    void onReadBarrier(long token) {
        reads.onBarrier(token, calls::executeConfirmedRead);
    }

    /** Returns every waiting call to its router, which tries another replica. */
    private void stopServing() {
        serving = false;
        writes.expireWrites(Long.MAX_VALUE);
        reads.expireReads(Long.MAX_VALUE);
        timedReads.expireReads(Long.MAX_VALUE);
        cuts.expireCuts(Long.MAX_VALUE);
        waiters.interruptAll();
        gate.interruptReplies();
    }

    void close() {
        closed = true;
        checkpointer.close();
        capacity.close();
        ownership.removeOwner();
        stopServing();
        calls.failLocalReads();
        results.interruptAll();
    }

    void onSnapshotNeeded(int sourceNode) {
        installing = true;
        stopServing();
        // An open read would combine the installed history with the state that the snapshot replaces.
        results.interruptAll();
        installations.addInstallation(() -> startInstallation(sourceNode));
    }

    private void startInstallation(int sourceNode) {
        if (closed) {
            finishInstallation(null);
            return;
        }
        checkpointer.runWhenIdle(() -> store.installSnapshot(
                sourceNode,
                state.getPosition().index(),
                new SnapshotRestorer(),
                this::finishInstallation,
                () -> onInstallationFailed(sourceNode)));
    }

    /** Without its state the replica can apply no entry, so it then asks each other site in turn until an installation succeeds. */
    private void onInstallationFailed(int sourceNode) {
        if (releasedStatus == null || closed) {
            finishInstallation(null);
            return;
        }
        int site = (NodeIds.getSite(sourceNode) + 1) % NodeIds.SITE_COUNT;
        int nextSite = site == context.getSite() ? (site + 1) % NodeIds.SITE_COUNT : site;
        installations.onInstallationFinished(false);
        installations.addInstallation(
                () -> startInstallation(context.getTopology().getNode(shard, nextSite)));
    }

    private void finishInstallation(@Nullable ShardState installed) {
        installing = false;
        installations.onInstallationFinished(installed != null);
        if (closed) {
            return;
        }
        if (installed == null) {
            context.getConsensus().onSnapshotFailed(shard);
            return;
        }
        state = installed;
        releasedStatus = null;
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
                context.getProtocol(),
                decoder,
                context.getConfig().featureLevels(),
                shard,
                context.getSite(),
                state,
                observer);
        context.getCutClock().advanceTo(getChannels().getCutNumber());
        sender.onStateReplaced();
        gate.restoreMessages(getChannels());
        getMachine().attachDisclosedOffset(gate::getDisclosedOffset);
        publishSettings();
    }

    private void publishSettings() {
        MachineSettings settings = getMachine().getSettings();
        if (settings.version() != publishedSettingsVersion) {
            publishedSettingsVersion = settings.version();
            context.getEnvironment().onSettings(settings);
            store.setArchivePolicy(getMachine().getArchivePolicy());
            // A longer retention must apply to the next key lookup, which can precede the next entry.
            advanceStoreTime(getState().getPosition().timeMillis());
        }
    }

    private void advanceStoreTime(long timeMillis) {
        store.advanceTime(
                timeMillis, getMachine().getKeyCutoffMillis(), getMachine().getHistoryCutoffMillis());
    }

    private boolean canStartServing() {
        LogPosition applied = state.getPosition();
        return !installing
                && status.health().canServe()
                && status.leaderNode() != NodeIds.NONE
                && applied.index() >= status.commitIndex()
                && applied.term() == status.term();
    }

    void onTick() {
        serving = serving || canStartServing();

        writes.onTick();
        timedReads.onTick();
        cuts.onTick();
        sender.onTick();
        gate.onTick();
        if (releasedStatus == null) {
            capacity.onTick();
        }
        reconciliation.onTick();
        ownership.onTick();
        uploads.onTick();
    }

    WriteForwarder getWrites() {
        return writes;
    }

    void expireCalls() {
        writes.expireWrites(context.getNowNanos());
        reads.expireReads(context.getNowNanos());
        timedReads.expireReads(context.getNowNanos());
        cuts.expireCuts(context.getNowNanos());
        backupSource.expireRegistration();
        waiters.expireWaiters();
        gate.expireReplies();
    }

    boolean hasLocalReads() {
        return calls.hasLocalReads();
    }

    /** Passes the batched work to consensus, and returns when to call again. */
    long flushOutput() {
        if (sender.pollNewPosition()) {
            gate.sendCommittedOutputs();
        }
        calls.flushLocalReads();
        reads.flushReads();
        writes.admitWaitingWrites();
        return ownership.flushDecisions();
    }

    private void handleEffect(Effect effect) {
        switch (effect) {
            case Effect.StateChange change -> waiters.onStateChange(change);
            case Effect.SendMessage(int destination, ByteWriter message, MachineMessage decoded) -> {
                long sequence = sender.sendMessage(destination, message);
                if (decoded instanceof IrrevocableMessage irrevocable) {
                    gate.addMessage(destination, sequence, irrevocable);
                }
            }
            case Effect.CallEndpoint(var call) -> ownership.addEndpointCall(call);
            case Effect.SkipEndpointCall(int participantId) -> ownership.recordSkippedCall(participantId);
            case Effect.NotifyWaiter notification -> waiters.addNotification(notification);
        }
    }

    private final class SnapshotRestorer implements ShardStore.Restorer<ShardState> {
        @Override
        public void releaseState() {
            ownership.removeOwner();
            releasedStatus = getStatus();
            applier = null;
            state.releaseMachine();
        }

        @Override
        public ShardState restore(LogPosition position, Supplier<ByteReader> chunks) {
            return restoreState(position, chunks);
        }
    }

    private final class Observer implements ApplyObserver {
        @Override
        public long prefetchWrite(long requestId) {
            return writes.prefetchWrite(requestId);
        }

        @Override
        public void onWriteApplied(
                long requestId, Principal principal, MachineRequest write, @Nullable ApplyResult result) {
            ownership.onWriteApplied(write);
            // The cluster's own writes, such as verdicts, belong to the work of a participant.
            if (!principal.isOperator()) {
                writes.countAppliedWrite(principal.participantId(), write.getWorkClass());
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
        public void onArchiveUpdate(ByteReader update) {
            store.applyArchiveUpdate(update);
        }

        @Override
        public void onChannelsResumed(int peerShard) {
            sender.onChannelResumed(peerShard);
            receiver.onChannelResumed(peerShard);
        }

        @Override
        public void onCuts(long firstCutNumber, long lastCutNumber) {
            context.getCutClock().advanceTo(lastCutNumber);
            cuts.onCuts(firstCutNumber, lastCutNumber);
            backupSource.onCut(lastCutNumber);
        }
    }
}
