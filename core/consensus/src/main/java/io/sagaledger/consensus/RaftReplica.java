package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import org.jspecify.annotations.Nullable;

/** One group on one node. Filters input by generation, incarnation and term, routes it, and performs the role transitions. */
final class RaftReplica {
    private static final byte[] FIRST_ENTRY_PAYLOAD = new byte[0];

    private final NodeContext node;
    private final RaftState state;
    private final EntryDelivery delivery;
    private final CommitTracker commits;
    private final AppendReceiver receiver;
    private final FollowerLease followerLease;
    private final ReplicaMonitor monitor;
    private final Election election;
    private final ReadBarriers reads;
    private final RecoveryResponder responder;
    private final StatusPublisher publisher;

    /** Present exactly while the role is leader. */
    private @Nullable Leadership leadership;
    /** Present exactly while the replica is recovering. */
    private @Nullable Recovery recovery;

    private boolean publicationNeeded;

    RaftReplica(RaftState state, LogPosition checkpoint) {
        this.node = state.node;
        this.state = state;
        state.adoptCheckpoint(checkpoint);
        delivery = new EntryDelivery(state, checkpoint);
        commits = new CommitTracker(state);
        receiver = new AppendReceiver(state, commits, delivery);
        followerLease = new FollowerLease(state);
        monitor = new ReplicaMonitor(state, followerLease, delivery, receiver);
        election = new Election(state, followerLease, delivery, monitor);
        reads = new ReadBarriers(state);
        responder = new RecoveryResponder(state);
        publisher = new StatusPublisher(state, followerLease, monitor);
        recovery = state.isRecovering() ? new Recovery(state, delivery) : null;
        requestFlush();
    }

    private void requestFlush() {
        publicationNeeded = true;
        requestReplication();
    }

    /** Requests a flush for entries and acknowledgements. Their effect on the health can wait for the next tick. */
    private void requestReplication() {
        node.unflushedGroups.set(state.group);
    }

    void onEnvelope(int site, Envelope envelope) {
        requestReplication();
        if (!isDataMessage(envelope.message())) {
            publicationNeeded = true;
            node.markUnsteady();
        }
        // The summaries bring both sides to one generation, or fence the older one. Until then their logs are not
        // comparable.
        if (state.generations.isFenced()
                || envelope.generation() != state.generations.getLineage().getGeneration()
                || !acceptSender(site, envelope.term(), envelope.incarnations())) {
            return;
        }
        routeRecoveryMessage(site, envelope.message());
        if (recovery == null) {
            routeReadMessage(site, envelope.message());
            if (envelope.term() == state.getTerm()) {
                routeTermMessage(site, envelope.message());
            }
        }
    }

    /** Returns whether {@code message} is one of those that a group exchanges under a stable leader. */
    private static boolean isDataMessage(Message message) {
        return message instanceof Message.Ack
                || message instanceof Message.Append
                || message instanceof Message.ReadRequest
                || message instanceof Message.ReadReply;
    }

    private void routeRecoveryMessage(int site, Message message) {
        switch (message) {
            case Message.RecoveryRequest request -> responder.onRecoveryRequest(site, request);
            case Message.FetchRequest request -> responder.onFetchRequest(site, request);
            case Message.RecoveryReply reply when recovery != null -> recovery.onRecoveryReply(site, reply);
            case Message.FetchReply reply when recovery != null -> recovery.onFetchReply(reply);
            default -> {}
        }
    }

    private void routeReadMessage(int site, Message message) {
        if (message instanceof Message.ReadRequest request) {
            state.sendMessage(site, new Message.ReadReply(request.roundId(), state.log.getLastId()));
        } else if (message instanceof Message.ReadReply reply) {
            reads.onReply(site, reply);
        }
    }

    private void routeTermMessage(int site, Message message) {
        switch (message) {
            case Message.Ack ack -> onAck(site, ack);
            case Message.Append append when leadership == null -> receiver.onAppend(site, append);
            case Message.AppendRejection rejection
            when leadership != null -> onRejection(site, leadership.getFollower(site), rejection);
            case Message.VoteRequest request -> election.onVoteRequest(site, request);
            case Message.VoteGrant grant -> election.onVoteGrant(site, grant);
            case Message.LogExtension extension -> election.onLogExtension(extension.slice());
            case Message.LeadershipTransferRequest _ when leadership != null -> leadership.onTransferRequest(site);
            case Message.TimeoutNow _ when leadership == null -> election.onTimeoutNow();
            default -> {}
        }
    }

    private void onRejection(int site, FollowerProgress follower, Message.AppendRejection rejection) {
        if (follower.provesRollback(rejection)) {
            // A higher incarnation removes that voter from every quorum, and makes it recover like a lost disk.
            mergeIncarnations(state.getIncarnations().withNextIncarnation(state.members.getNodeId(site)));
        } else {
            follower.onRejection(rejection);
        }
    }

    private void onAck(int site, Message.Ack ack) {
        commits.recordAck(site, ack.durableIndex());
        if (leadership != null) {
            leadership.getFollower(site).onAck(ack);
        }
    }

    /** Reads the summary that the newest frame from {@code site} asserts. */
    void observePeer(int site) {
        requestFlush();
        ReplicaSummary summary = state.members.getLink(site).getSummary(state.group);
        if (summary != null) {
            state.generations.observeLineage(summary.lineage());
        }
        if (summary != null
                && (mayHaveAbandonedIncarnations(summary)
                        || !acceptSender(site, summary.term(), summary.incarnations()))) {
            summary = null;
        }
        state.members.setSummary(site, summary);
        if (summary != null) {
            followerLease.releaseTerm(summary.releasedTerm());
        }
        if (leadership != null) {
            leadership.observeFollower(site, summary);
        } else if (summary != null && summary.role() == Role.LEADER && summary.term() == state.getTerm()) {
            state.setRole(Role.FOLLOWER);
            followerLease.startSupport(site);
            election.resetBackoff();
        } else if (followerLease.getLeaderSite() == site) {
            followerLease.endSupport();
        }
    }

    /**
     * Returns whether {@code summary} has unknown incarnations and is of an older generation, whose messages count in no quorum here. If its
     * sender joins the newest generation, it asserts them again. A rebuilt replica can see an older peer first, so all peers' generations count.
     */
    private boolean mayHaveAbandonedIncarnations(ReplicaSummary summary) {
        if (state.getIncarnations().includesAll(summary.incarnations())) {
            return false;
        }
        long newestGeneration = state.generations.getLineage().getGeneration();
        for (int site = 0; site < SITE_COUNT; site++) {
            ReplicaSummary peer = state.members.getLink(site).getSummary(state.group);
            if (peer != null) {
                newestGeneration = Math.max(newestGeneration, peer.lineage().getGeneration());
            }
        }
        return summary.lineage().getGeneration() < newestGeneration;
    }

    /** Adopts the sender's incarnations and term. Returns false if the sender's own incarnation is superseded. */
    private boolean acceptSender(int site, long term, Incarnations incarnations) {
        if (!state.getIncarnations().includesAll(incarnations)) {
            mergeIncarnations(incarnations);
        }
        if (incarnations.get(site) < state.getIncarnations().get(site)) {
            return false;
        }
        adoptTerm(term);
        return true;
    }

    private void mergeIncarnations(Incarnations received) {
        Incarnations known = state.getIncarnations();
        // A recovering replica can have lost its own announcement, which it sends before the sync.
        if (received.get(node.site) > known.get(node.site)
                && (recovery == null || !received.belongsTo(node.config.nodeId()))) {
            onSuperseded(received.evaluateDiskState(known, node.config.nodeId()));
        }
        for (int site = 0; site < SITE_COUNT; site++) {
            if (received.get(site) > known.get(site)) {
                discardSiteInput(site);
            }
        }
        state.setIncarnations(known.mergeWith(received));
    }

    /**
     * Another node has recovered this site's voter, or has begun to. The disk state is persisted before the vector, so that no crash can leave
     * this replica voting under the other node's incarnation.
     */
    private void onSuperseded(DiskState diskState) {
        becomeFollower();
        commits.discardAllAcks();
        if (diskState.compareTo(state.getDiskState()) > 0) {
            state.setDiskState(diskState);
            if (recovery == null) {
                recovery = new Recovery(state, delivery);
            }
        }
    }

    /** Removes the previous voter of {@code site} from every quorum that is still being counted. */
    private void discardSiteInput(int site) {
        state.members.setSummary(site, null);
        commits.discardAck(site);
        election.discardVote(site);
        reads.discardReplies(site);
        if (followerLease.getLeaderSite() == site) {
            followerLease.endSupport();
        }
        if (leadership != null) {
            leadership.resetFollower(site);
        }
        if (recovery != null) {
            recovery.discardReply(site);
        }
    }

    private void adoptTerm(long term) {
        if (term > state.getTerm()) {
            becomeFollower();
            state.setTermAndVote(term, NodeIds.NONE);
        }
    }

    private void becomeFollower() {
        if (leadership != null) {
            leadership = null;
            followerLease.releaseTerm(state.getTerm());
        }
        state.setRole(Role.FOLLOWER);
        followerLease.endSupport();
        election.restartTimer();
    }

    private void becomeLeader() {
        state.setRole(Role.LEADER);
        election.resetBackoff();
        node.clusterClock.updateOffset();
        leadership = new Leadership(state, commits);
        PlannedRecovery plan = node.plannedRecovery;
        leadership.appendPayload(plan.isAwaitedBy(state.log.getLastId()) ? plan.firstPayload() : FIRST_ENTRY_PAYLOAD);
    }

    private void finishRecovery() {
        recovery = null;
        publicationNeeded = true;
        // An earlier incarnation may have voted in any term up to this one. A vote for the local site abstains.
        state.setTermAndVote(state.getTerm(), node.site);
        state.setDiskState(DiskState.INTACT);
        followerLease.assumeUnknownSupport();
        election.restartTimer();
    }

    /** Stops a fenced replica. The caller must pass it no further input. */
    FencedReplica stopFencedReplica() {
        becomeFollower();
        state.setDiskState(DiskState.LOST);
        publisher.publishChanges(null);
        return state.generations.createFencedReplica();
    }

    void onTick() {
        for (int site = 0; site < SITE_COUNT; site++) {
            observePeer(site);
        }
        if (leadership != null) {
            Health health = monitor.updateHealth();
            leadership.onTick(health, monitor.isReplaying());
            if (leadership.hasFailed(health)) {
                becomeFollower();
            }
        } else if (recovery == null) {
            election.onTick();
        }
        if (!isSteady()) {
            node.markUnsteady();
        }
    }

    /** Returns whether all five replicas are steady, and this one has a leader that is not about to transfer the group. */
    private boolean isSteady() {
        Health health = getSummary().health();
        return health.isSteady()
                && Integer.bitCount(state.members.getSiteMask(Health::isSteady)) == SITE_COUNT - 1
                && (leadership == null
                        ? followerLease.hasConnectedLeader()
                        : health == Health.HEALTHY && !leadership.isTransferring());
    }

    void flushOutput() {
        if (recovery != null && recovery.advancePhase()) {
            finishRecovery();
        }
        if (election.hasWon()) {
            becomeLeader();
        }
        commits.flushAcknowledgements();
        if (leadership != null) {
            leadership.sendAppends();
            if (leadership.tryCompleteTransfer()) {
                becomeFollower();
            }
        }
        responder.sendSlices();
        if (publicationNeeded || !publisher.hasCurrentRaftState()) {
            publicationNeeded = false;
            publisher.publishChanges(leadership);
        }
        delivery.deliverEntries(monitor::getDeliveryWindowBytes);
        if (recovery == null && !delivery.isAwaitingSnapshot()) {
            reads.releaseBarriers(delivery.getDelivered());
        }
    }

    void proposeEntry(long term, byte[] payload) {
        if (leadership != null && term == state.getTerm()) {
            requestReplication();
            leadership.appendPayload(payload);
        }
    }

    void onApplied(long index) {
        if (delivery.getDelivered().index() < state.getCommitIndex()) {
            requestReplication();
        }
        delivery.onApplied(index);
    }

    void compactLog(long index) {
        if (index > state.getCheckpointIndex()
                && index <= delivery.getDelivered().index()) {
            onApplied(index);
            state.compactLog(index, leadership == null ? 0 : leadership.countNeededBytes(index));
        }
    }

    void onSnapshotInstalled(LogPosition checkpoint) {
        requestFlush();
        if (state.getRole() != Role.FOLLOWER) {
            becomeFollower();
        }
        state.generations.checkCheckpoint(checkpoint);
        adoptTerm(checkpoint.term());
        state.adoptCheckpoint(checkpoint);
        delivery.onSnapshotInstalled(checkpoint);
    }

    void onSnapshotFailed() {
        delivery.endSnapshotRequest();
    }

    boolean isRecoveryBlocked() {
        return recovery != null && recovery.isBlocked();
    }

    boolean tryAbandonRecovery(int predecessorNode) {
        return recovery != null && recovery.tryAbandon(predecessorNode);
    }

    ReplicaInventory getInventory() {
        EntryId last = state.log.getLastId();
        return new ReplicaInventory(
                state.group,
                new LogPosition(last.index(), last.term(), state.log.getTimeMillis(last.index())),
                state.getTerm(),
                state.generations.getLineage().getGeneration(),
                isRecoveryBlocked());
    }

    void setMembers(int[] nodeIds) {
        requestFlush();
        for (int site = 0; site < SITE_COUNT; site++) {
            if (nodeIds[site] != state.members.getNodeId(site)) {
                discardSiteInput(site);
                state.members.replaceNode(site, nodeIds[site]);
                state.persistHardState();
            }
        }
    }

    boolean hasPeer(int nodeId) {
        return state.members.getNodeId(NodeIds.getSite(nodeId)) == nodeId;
    }

    /** Returns the site of a connected leader on another node, or {@link NodeIds#NONE}. */
    int getRemoteLeaderSite() {
        return followerLease.hasConnectedLeader() ? followerLease.getLeaderSite() : NodeIds.NONE;
    }

    boolean isCatchingUp() {
        return followerLease.hasConnectedLeader()
                && (recovery != null || !receiver.isCaughtUp() || monitor.isApplyLagging());
    }

    int takeApplyDelayMillis() {
        return delivery.takeApplyDelayMillis();
    }

    boolean isLeader() {
        return leadership != null;
    }

    RaftState getState() {
        return state;
    }

    ReadBarriers getReadBarriers() {
        return reads;
    }

    ReplicaSummary getSummary() {
        return publisher.getSummary();
    }

    GroupMetrics getMetrics() {
        long lastIndex = state.log.getLastIndex();
        return new GroupMetrics(
                state.group,
                publisher.createStatus(leadership),
                lastIndex,
                delivery.getAppliedIndex(),
                state.log.countBytes(0, lastIndex));
    }
}
