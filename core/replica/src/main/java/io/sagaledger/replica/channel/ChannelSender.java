package io.sagaledger.replica.channel;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.consensus.Generations;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.Health;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.ReplicaView;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's end of the channels from its shard. It delivers a committed message to the destination's replica in its own site if that is
 * the owner, which so has the message without a WAN crossing, or if that must relay it.
 */
public final class ChannelSender implements ChannelProgress {
    private static final int MAX_RESENT_MESSAGES = 16_384;
    private static final long ACKNOWLEDGEMENT_INTERVAL_NANOS = 500_000_000;

    private final HostContext context;
    private final ChannelPorts ports;
    private final ReplicaView replica;
    private final int shard;
    private final int localSite;
    private final ChannelLinks links;
    private final DestinationTable destinations;
    private final AvailabilityMonitor availability;
    private final ResendGuard resends;
    private final IntSupplier maxProbeCount;
    private final SiteSubscriptions relayedSites = new SiteSubscriptions();
    private final StallDetector stalls;
    private final LargeMessageWindow largeMessages;

    /** By destination, the highest sequence that one of its replicas has reported as applied. */
    private final long[] reportedSequences;

    /** By destination, the last sequence after the entry that last resumed the channel, or 0. */
    private final long[] resumedSequences;

    /** The channels that the present entry has resumed. */
    private final IntArrayList resumedDestinations = new IntArrayList(0);

    private boolean hasNewPosition;

    /** The windows of the destinations that have a backlog. */
    private final Map<Integer, ChannelWindow> windows = new TreeMap<>();

    private @Nullable ChannelProposer proposer;
    private long reportedCutNumber;
    private long nextAcknowledgementNanos = Long.MIN_VALUE;
    private long nextDegradationNanos = Long.MIN_VALUE;

    ChannelSender(
            HostContext context,
            ChannelPorts ports,
            ChannelLinks links,
            DestinationTable destinations,
            AvailabilityMonitor availability,
            ResendGuard resends,
            IntSupplier maxProbeCount) {
        this.context = context;
        this.ports = ports;
        this.links = links;
        this.destinations = destinations;
        this.availability = availability;
        this.resends = resends;
        this.maxProbeCount = maxProbeCount;
        replica = ports.replica();
        shard = replica.getShard();
        localSite = context.getSite();
        reportedSequences = new long[context.getTopology().sharding().getGroupCount()];
        resumedSequences = new long[reportedSequences.length];
        var progress = new Progress();
        stalls = new StallDetector(reportedSequences.length, progress);
        largeMessages = new LargeMessageWindow(progress, stalls);
    }

    /** Restarts the stall counts, because a follower probes only its own site. */
    public void onOwnershipStarted(ChannelProposer owner) {
        proposer = owner;
        stalls.resetStallCounts();
    }

    public void onStateReplaced() {
        Arrays.fill(resumedSequences, 0);
        for (int destination = 0; destination < reportedSequences.length; destination++) {
            stalls.watchChannel(destination);
        }
    }

    /** Appends {@code payload} to the outbox of {@code destination}, sends it, and returns its sequence. */
    public long sendMessage(int destination, ByteWriter payload) {
        ChannelState channels = ports.getChannels();
        // A log of level 1 must produce the sequences that it did when it was written.
        ByteWriter marker = ports.featureLevel().getAsInt() == FeatureLevel.LEVEL_1
                ? null
                : channels.appendEpochMarker(destination, ports.appliedTerm().getAsLong());
        if (marker != null) {
            sendLastMessage(destination, marker);
        }
        sendLastMessage(destination, channels.appendMessage(destination, payload));
        stalls.watchChannel(destination);
        return channels.getOutboxes().getLastSequence(destination);
    }

    private void sendLastMessage(int destination, ByteWriter message) {
        int ownerSite = destinations.getOwnerSite(destination);
        if ((ownerSite == localSite || relayedSites.containsSite(ownerSite))
                && hasValidSequences(destination)
                && (message.size() < LargePayloads.MIN_BYTES
                        || largeMessages.tryAdmitMessage(
                                destination,
                                getOutboxes().getLastSequence(destination),
                                message.size(),
                                context.getNowNanos()))) {
            links.getLocalLink(destination)
                    .addMessage(
                            ownerSite == localSite ? RowType.MESSAGE : RowType.MESSAGE_TO_RELAY,
                            destination,
                            shard,
                            getOutboxes().getLastSequence(destination),
                            message.getArray(),
                            0,
                            message.size());
        }
    }

    /** Forgets what was reported under the earlier sequences, and sends the first messages that the resumption kept. */
    public void onChannelResumed(int destination) {
        reportedSequences[destination] = 0;
        resumedSequences[destination] = Long.MAX_VALUE;
        resumedDestinations.add(destination);
        stalls.watchChannel(destination);
        if (destinations.getOwnerSite(destination) == localSite) {
            resendMessages(
                    links.getLocalLink(destination),
                    destination,
                    getOutboxes().getTrimmedSequence(destination),
                    localSite);
        }
    }

    /** Follows each entry. One that resumes a channel also repeats the irrevocable messages that the destination lacks. */
    public void onEntryApplied() {
        while (!resumedDestinations.isEmpty()) {
            int destination = resumedDestinations.removeLast();
            resumedSequences[destination] = getOutboxes().getLastSequence(destination);
        }
    }

    @Override
    public boolean isCommitted(int destination, long sequence) {
        return getConfirmedSequence(destination) >= sequence
                && getCommittedSequence(destination) >= Math.max(sequence, resumedSequences[destination]);
    }

    /** Returns whether a destination has reported progress since the previous call. */
    public boolean pollNewPosition() {
        boolean result = hasNewPosition;
        hasNewPosition = false;
        return result;
    }

    /**
     * Returns the sequence up to which {@code destination} is known to have committed this shard's messages. A resumption gives the unapplied
     * messages new sequences, so the result says nothing about a sequence from before the channel's last resumption.
     */
    long getCommittedSequence(int destination) {
        return hasValidSequences(destination)
                ? Math.min(getConfirmedSequence(destination), getOutboxes().getLastSequence(destination))
                : getOutboxes().getTrimmedSequence(destination);
    }

    /** Returns whether {@code destination} keeps up well enough for a new write of {@code participantId} that will send it a message. */
    public boolean admitMessage(int destination, int participantId) {
        long backlog = getBacklog(destination);
        ChannelWindow window = backlog >= ChannelWindow.MIN_TRACKED_BACKLOG
                ? windows.computeIfAbsent(destination, _ -> new ChannelWindow())
                : null;
        return window == null || window.admitMessage(backlog, participantId);
    }

    /** Returns whether {@code destination} has left a message unconfirmed, or has had no serving replica, for longer than a change of its owner explains. */
    public boolean isBlocked(int destination) {
        return stalls.isBlocked(destination) || availability.isUnavailable(destination);
    }

    boolean isServing() {
        return replica.isServing();
    }

    void onPosition(int destination, long appliedSequence, long cutNumber) {
        long advance = appliedSequence - reportedSequences[destination];
        // A destination that has resumed first reports a jump, which skips the messages that it has not applied.
        if (advance > 0
                && (advance < ChannelPosition.SEQUENCE_JUMP
                        || appliedSequence - getOutboxes().getLastSequence(destination)
                                < ChannelPosition.SEQUENCE_JUMP)) {
            reportedSequences[destination] = appliedSequence;
            hasNewPosition = true;
            reportedCutNumber = Math.max(reportedCutNumber, cutNumber);
        }
    }

    void onOwnerChanged(int destination) {
        if (replica.isServing()) {
            stalls.repeatProbe(destination);
        }
    }

    void addRelaySubscription(int ownerSite) {
        relayedSites.addSite(ownerSite, context.getNowNanos());
    }

    /** Sends the messages after {@code receivedSequence} to the owner in {@code ownerSite}, through the destination replica on {@code link}. */
    void resendMessages(ChannelLink link, int destination, long receivedSequence, int ownerSite) {
        // A replica that is behind the trimmed sequence gets those messages from its own log.
        if (receivedSequence >= getOutboxes().getLastSequence(destination)
                || receivedSequence < getOutboxes().getTrimmedSequence(destination)
                || !hasValidSequences(destination)
                || resends.isResendInFlight(link, destination, shard)) {
            return;
        }
        RowType type = link.getSite() == ownerSite ? RowType.MESSAGE : RowType.MESSAGE_TO_RELAY;
        MessageQueue outbox = getOutboxes().loadQueue(destination);
        long lastSequence = Math.min(outbox.getLastSequence(), receivedSequence + MAX_RESENT_MESSAGES);
        for (long sequence = receivedSequence + 1; sequence <= lastSequence; sequence++) {
            int byteCount = outbox.getByteCount(sequence);
            if (byteCount >= LargePayloads.MIN_BYTES
                    && !largeMessages.tryAdmitMessage(destination, sequence, byteCount, context.getNowNanos())) {
                if (sequence == receivedSequence + 1) {
                    return;
                }
                break;
            }
            ByteReader content = outbox.get(sequence);
            link.addMessage(
                    type,
                    destination,
                    shard,
                    sequence,
                    content.getArray(),
                    content.getPosition(),
                    content.getRemaining());
        }
        resends.recordResend(link, destination, shard);
    }

    public void onTick() {
        long nowNanos = context.getNowNanos();
        relayedSites.removeExpiredSites(nowNanos);
        if (replica.isServing()) {
            stalls.onTick(nowNanos, maxProbeCount.getAsInt());
            // An older node cannot decode the queries.
            if (ports.featureLevel().getAsInt() >= FeatureLevel.LEVEL_6) {
                availability.onTick(shard, nowNanos);
            }
            largeMessages.onTick(nowNanos);
            if (!windows.isEmpty()) {
                windows.entrySet().removeIf(entry -> updateWindow(entry.getKey(), entry.getValue()) == 0);
            }
            if (replica.getGroupStatus().health() == Health.DEGRADED && nowNanos >= nextDegradationNanos) {
                nextDegradationNanos = nowNanos + SiteSubscriptions.RENEWAL_INTERVAL_NANOS;
                delegateChannels();
            }
        }
        if (nowNanos >= nextAcknowledgementNanos) {
            nextAcknowledgementNanos = nowNanos + ACKNOWLEDGEMENT_INTERVAL_NANOS;
            if (!replica.isOwner()) {
                proposer = null;
            } else if (proposer != null && proposer.canAddMessage()) {
                logAcknowledgements(proposer);
            }
        }
    }

    /** Returns the backlog. */
    private long updateWindow(int destination, ChannelWindow window) {
        long backlog = getBacklog(destination);
        window.recordProgress(getConfirmedSequence(destination), backlog, context.getNowNanos());
        return backlog;
    }

    /** A replica that is slow or stalls in cycles can delay every message and position, by less than it takes to become overdue. */
    private void delegateChannels() {
        GroupStatus status = replica.getGroupStatus();
        int fastSiteMask = status.servingSiteMask() & ~status.degradedSiteMask() & ~(1 << localSite);
        int site = SiteSubscriptions.findNearestSite(
                localSite, fastSiteMask == 0 ? status.servingSiteMask() : fastSiteMask);
        if (site != NodeIds.NONE) {
            ChannelLink link = links.getLinkToSite(site, shard);
            link.addControl(RowType.RELAY_SUBSCRIPTION, shard, shard, 0, localSite);
            link.addControl(RowType.POSITION_SUBSCRIPTION, shard, shard, 0, localSite);
        }
    }

    private void logAcknowledgements(ChannelProposer owner) {
        var peers = new IntArrayList();
        var sequences = new LongArrayList();
        for (int destination = 0; destination < reportedSequences.length; destination++) {
            long trimmedSequence = getOutboxes().getTrimmedSequence(destination);
            if (reportedSequences[destination] > trimmedSequence
                    && getCommittedSequence(destination) > trimmedSequence) {
                peers.add(destination);
                sequences.add(getCommittedSequence(destination));
            }
        }
        if (!peers.isEmpty()) {
            // A cut finds the messages in transit in the outbox, so it must precede the removal of one that was applied
            // after it.
            if (reportedCutNumber > ports.getChannels().getCutNumber()) {
                owner.addCut(reportedCutNumber);
            }
            owner.addChannelControl(new ChannelControl.Acknowledge(peers.toArray(), sequences.toArray()));
        }
    }

    private long getBacklog(int destination) {
        return Math.max(0, getOutboxes().getLastSequence(destination) - getConfirmedSequence(destination));
    }

    private long getConfirmedSequence(int destination) {
        return Math.max(reportedSequences[destination], getOutboxes().getTrimmedSequence(destination));
    }

    private Outboxes getOutboxes() {
        return ports.getChannels().getOutboxes();
    }

    /**
     * Entries that only a new generation has committed may reuse the sequences of lost messages. A recovering replica replays entries whose
     * messages were sent long ago.
     */
    private boolean hasValidSequences(int destination) {
        GroupStatus status = replica.getGroupStatus();
        return !status.recovering()
                && !ports.getChannels().getSuspensions().isSuspended(destination)
                && !Generations.startsGeneration(ports.appliedTerm().getAsLong(), status.term());
    }

    private final class Progress implements StallDetector.Channels {
        @Override
        public long getLastSequence(int destination) {
            return getOutboxes().getLastSequence(destination);
        }

        @Override
        public boolean isConfirmed(int destination, long sequence) {
            return sequence <= reportedSequences[destination]
                    || sequence <= getOutboxes().getTrimmedSequence(destination);
        }

        @Override
        public void sendProbe(int destination, long sequence, int stallCount) {
            long validSequence = hasValidSequences(destination) ? sequence : 0;
            links.getLocalLink(destination).addControl(RowType.PROBE, destination, shard, validSequence, 0);
            // The owner also tries the other sites, in case no site has connected replicas of both shards.
            int site = (localSite + stallCount) % NodeIds.SITE_COUNT;
            if (site != localSite && replica.isOwner()) {
                links.getLinkToSite(site, destination).addControl(RowType.PROBE, destination, shard, validSequence, 0);
            }
            destinations.onMessageOverdue(destination, context.getNowNanos());
        }
    }
}
