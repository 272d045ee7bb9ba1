package io.sagaledger.consensus;

import static io.sagaledger.consensus.NodeIds.QUORUM_SIZE;
import static io.sagaledger.consensus.NodeIds.SITE_COUNT;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores a voter whose disk may have lost votes or acknowledged entries.
 *
 * <p>A quorum that counted the old incarnation shares a peer with the recovery quorum. If that peer voted or
 * acknowledged before it replied, its reply shows the term or the entry. If it did so afterwards, its message carried
 * the new incarnation, and the old incarnation's message was not counted.
 *
 * <p>A recovery that finishes without a {@link RecoveryQuorum#COMPLETE} quorum starts a new generation; see {@link Generations}. The generation of a
 * {@link PlannedRecovery} is already in the term when the recovery begins.
 */
final class Recovery {
    /**
     * How long a {@link RecoveryQuorum#PROBABLE} quorum waits for the absent site, which would make it complete. It exceeds a failed
     * connection attempt and a successful one.
     */
    private static final long ABSENT_SITE_TIMEOUT_NANOS = 2_000 * Timeouts.MILLISECOND_NANOS;

    /** The same wait, while the node of that site runs and loads its checkpoints, or is connected and does not reply. */
    private static final long STARTING_SITE_TIMEOUT_NANOS = 10_000 * Timeouts.MILLISECOND_NANOS;

    private static final long FETCH_RETRY_NANOS = 500 * Timeouts.MILLISECOND_NANOS;

    /** Far longer than a quorum of running peers takes to connect and reply. */
    private static final long BLOCKED_NANOS = 5000 * Timeouts.MILLISECOND_NANOS;

    private enum Phase {
        /** Learns the highest incarnation that this site has used. */
        DISCOVER,
        /** Waits until the {@link Announcement} is durable. */
        PREPARE,
        /** Makes a higher incarnation durable on the peers and learns their terms and last entries. */
        ANNOUNCE,
        /** Copies the greatest log among the replies. */
        FETCH,
        /** Waits until the copy is durable. */
        SYNC
    }

    private final RaftState state;
    private final NodeContext node;
    private final EntryDelivery delivery;
    private final GenerationStart generationStart;
    private final Map<Integer, Message.RecoveryReply> replies = new TreeMap<>();

    private Phase phase = Phase.DISCOVER;
    private long nonce;
    private long requestNanos;
    private long phaseStartNanos;
    /** When the replies first formed a probable quorum, or 0. */
    private long probableSinceNanos;

    /** When the recovery last had its quorum and waited only for the clock, or 0. */
    private long clockWaitNanos;

    private int sourceSite;
    private EntryId target = new EntryId(0, 0);
    private EntryId fetchCursor = target;
    private long syncPosition;

    /** Whether a complete or probable quorum has shown that every log that is at least {@code target} holds all that the old voter acknowledged. */
    private boolean targetProven;

    Recovery(RaftState state, EntryDelivery delivery) {
        this.state = state;
        this.node = state.node;
        this.delivery = delivery;
        generationStart = new GenerationStart(state);
        enterPhase(Phase.DISCOVER);
    }

    private void enterPhase(Phase next) {
        phase = next;
        phaseStartNanos = node.time.getNanos();
        replies.clear();
        nonce = node.random.nextLong();
        requestNanos = 0;
    }

    boolean isBlocked() {
        return (phase == Phase.DISCOVER || phase == Phase.ANNOUNCE)
                && node.time.hasElapsed(Math.max(phaseStartNanos, clockWaitNanos), BLOCKED_NANOS)
                && node.time.hasElapsed(probableSinceNanos, STARTING_SITE_TIMEOUT_NANOS + BLOCKED_NANOS);
    }

    /** See {@link ConsensusNode#tryAbandonRecovery}. */
    boolean tryAbandon(int predecessorNode) {
        if (!isBlocked()
                || state.getDiskState() != DiskState.LOST
                || evaluateQuorum(DiskState.INTACT) == RecoveryQuorum.INSUFFICIENT) {
            return false;
        }
        Announcement announcement = state.getAnnouncement();
        Incarnations resumed = announcement == null
                ? state.getIncarnations()
                : state.getIncarnations().withResumedIncarnation(announcement, predecessorNode);
        if (resumed.equals(state.getIncarnations())) {
            return true;
        }
        // The new replies show that the peers have stored the vector, so the predecessor never sees the abandoned
        // incarnation.
        state.setIncarnations(resumed);
        long blockedPhaseStartNanos = phaseStartNanos;
        enterPhase(Phase.DISCOVER);
        phaseStartNanos = blockedPhaseStartNanos;
        return false;
    }

    void discardReply(int site) {
        replies.remove(site);
        if (site == node.site && phase != Phase.DISCOVER) {
            targetProven = false;
            enterPhase(Phase.DISCOVER);
        }
    }

    /** Sends the requests that are due and returns whether the recovery is complete. */
    boolean advancePhase() {
        if (phase == Phase.PREPARE && node.wal.isDurable(syncPosition)) {
            state.setIncarnations(state.getIncarnations().withNextIncarnation(node.config.nodeId()));
            enterPhase(Phase.ANNOUNCE);
        }
        switch (phase) {
            case DISCOVER, ANNOUNCE -> requestReplies();
            case FETCH -> fetchLog();
            case PREPARE, SYNC -> {}
        }
        return phase == Phase.SYNC && node.wal.isDurable(syncPosition);
    }

    private void requestReplies() {
        if (node.time.hasElapsed(requestNanos, Timeouts.RETRY_NANOS)) {
            requestNanos = node.time.getNanos();
            state.broadcastMessage(new Message.RecoveryRequest(nonce));
        }
    }

    void onRecoveryReply(int site, Message.RecoveryReply reply) {
        if (reply.nonce() != nonce) {
            return;
        }
        if (targetProven && reply.last().isAtLeast(target)) {
            // The first source has failed. Another quorum may be impossible now, and would prove nothing more.
            sourceSite = site;
            fetchCursor = state.log.getLastId();
            enterPhase(Phase.FETCH);
            return;
        }
        replies.put(site, reply);
        generationStart.recordReply(site);
        RecoveryQuorum quorum = hasPlannedQuorum() ? RecoveryQuorum.COMPLETE : evaluateQuorum(state.getDiskState());
        if (quorum == RecoveryQuorum.PROBABLE && probableSinceNanos == 0) {
            probableSinceNanos = node.time.getNanos();
        }
        if (quorum == RecoveryQuorum.PROBABLE || isGenerationConfirmed()) {
            // The state machine replays the log during the wait. Before these replies, a newer generation could have
            // abandoned it.
            state.advanceCommitIndex(state.generations.getCommittedId().index());
        }
        if (quorum == RecoveryQuorum.INSUFFICIENT || (quorum == RecoveryQuorum.PROBABLE && !mayOmitAbsentSite())) {
            return;
        }
        if (phase == Phase.DISCOVER) {
            syncPosition = state.prepareAnnouncement();
            enterPhase(Phase.PREPARE);
            return;
        }
        if (quorum == RecoveryQuorum.PROBABLE && !generationStart.tryEnterTerm(replies.values())) {
            clockWaitNanos = node.time.getNanos();
            return;
        }
        targetProven = true;
        selectSource();
        enterPhase(Phase.FETCH);
    }

    /** Returns whether a majority with its disks knows of no newer generation, whose first term is on three disks. */
    private boolean isGenerationConfirmed() {
        return streamDiskStates(state.getDiskState())
                                .filter(disk -> disk != DiskState.LOST)
                                .count()
                        >= QUORUM_SIZE
                && !Generations.startsGeneration(
                        state.generations.getCommittedId().term(), state.getTerm());
    }

    private Stream<DiskState> streamDiskStates(DiskState localState) {
        return Stream.concat(Stream.of(localState), replies.values().stream().map(Message.RecoveryReply::diskState));
    }

    private RecoveryQuorum evaluateQuorum(DiskState localState) {
        return RecoveryQuorum.evaluateStates(streamDiskStates(localState).toList());
    }

    /**
     * Returns whether every member that takes part in the node's forced recovery has replied, and none has started its generation. No other
     * node has had a vote since the plan, so these replies show every log and term that still counts.
     */
    private boolean hasPlannedQuorum() {
        PlannedRecovery plan = node.plannedRecovery;
        List<Message.@Nullable RecoveryReply> peerReplies = IntStream.range(0, SITE_COUNT)
                .filter(site -> site != node.site && plan.participants().contains(state.members.getNodeId(site)))
                .mapToObj(replies::get)
                .toList();
        return plan.isAwaitedBy(state.log.getLastId())
                && peerReplies.size() + 1 >= QUORUM_SIZE
                && peerReplies.stream().allMatch(reply -> reply != null && reply.awaitsPlannedGeneration());
    }

    private boolean mayOmitAbsentSite() {
        return node.time.hasElapsed(probableSinceNanos, getAbsentSiteTimeoutNanos())
                && replies.size() + 1 >= QUORUM_SIZE
                && (node.time.hasElapsed(phaseStartNanos, STARTING_SITE_TIMEOUT_NANOS) || !isReplyExpected());
    }

    private long getAbsentSiteTimeoutNanos() {
        boolean starting = IntStream.range(0, SITE_COUNT)
                .anyMatch(site -> !replies.containsKey(site) && node.links.isDialing(state.members.getNodeId(site)));
        return starting ? STARTING_SITE_TIMEOUT_NANOS : ABSENT_SITE_TIMEOUT_NANOS;
    }

    /** Returns whether a connected peer whose disk works has yet to reply. */
    private boolean isReplyExpected() {
        int siteMask = state.members.getSiteMask(health -> health != Health.DISK_STALLED);
        return IntStream.range(0, SITE_COUNT)
                .anyMatch(site -> (siteMask & (1 << site)) != 0 && !replies.containsKey(site));
    }

    private void selectSource() {
        target = state.log.getLastId();
        fetchCursor = target;
        // Groups prefer different peers among those with equal logs, because each link limits the rate of such copies.
        for (int offset = 0; offset < SITE_COUNT; offset++) {
            int site = (state.group + offset) % SITE_COUNT;
            Message.RecoveryReply reply = replies.get(site);
            if (reply != null && !target.isAtLeast(reply.last())) {
                target = reply.last();
                sourceSite = site;
            }
        }
    }

    private void fetchLog() {
        if (state.log.getLastId().isAtLeast(target)) {
            syncPosition = state.persistHardState();
            enterPhase(Phase.SYNC);
        } else if (!state.members.isConnected(sourceSite)) {
            enterPhase(Phase.ANNOUNCE);
        } else if (node.time.hasElapsed(requestNanos, FETCH_RETRY_NANOS) && canAcceptEntries()) {
            requestNanos = node.time.getNanos();
            state.sendMessage(sourceSite, new Message.FetchRequest(nonce, state.log.findPossibleMatch(fetchCursor)));
        }
    }

    private boolean canAcceptEntries() {
        return !delivery.isAwaitingSnapshot()
                && !delivery.isBacklogFull()
                && node.getHealth().canAppend();
    }

    void onFetchReply(Message.FetchReply reply) {
        if (reply.nonce() != nonce) {
            appendLateSlice(reply.slice());
            return;
        }
        if (!reply.last().isAtLeast(target)) {
            // The source's log was truncated or rolled back, so it may no longer hold every committed entry.
            enterPhase(Phase.ANNOUNCE);
            return;
        }
        LogSlice slice = reply.slice();
        if (!state.generations.checkSlice(slice)) {
            return;
        }
        if (state.log.connectsTo(slice)) {
            state.appendSlice(slice);
            state.advanceCommitIndex(Math.min(reply.commitIndex(), slice.getLastIndex()));
        } else if (slice.compacted()) {
            delivery.requestSnapshot(sourceSite);
            return;
        }
        fetchCursor = slice.entries().isEmpty()
                ? slice.previous()
                : EntryId.of(slice.entries().getLast());
        enterPhase(Phase.FETCH);
    }

    /**
     * A large entry on a slow link makes its source count as failed before it arrives, and would do so at each attempt. A slice that only
     * continues the log replaces nothing, so any peer may supply it.
     */
    private void appendLateSlice(LogSlice slice) {
        if (phase != Phase.SYNC
                && !slice.entries().isEmpty()
                && slice.previous().equals(state.log.getLastId())
                && state.generations.checkSlice(slice)) {
            state.appendSlice(slice);
            fetchCursor = state.log.getLastId();
        }
    }
}
