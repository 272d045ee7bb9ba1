package io.sagaledger.replica.ownership;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.admission.ForwardFence;
import io.sagaledger.replica.admission.ForwardRefusal;
import io.sagaledger.replica.channel.ChannelControl;
import io.sagaledger.replica.channel.ChannelProposer;
import io.sagaledger.replica.log.EntryBuilder;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.WorkClass;
import io.sagaledger.replica.worker.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ownership of a shard for one epoch. It exists once the leader has applied the first entry of its term, and so every earlier
 * entry. Without the lease it proposes nothing.
 */
final class Owner implements ChannelProposer {
    private static final int MAX_ENTRY_BYTES = 256 << 10;
    /** Above this volume of proposed and unapplied entries, new work needs the {@link WriteReserve}. Decisions are refused at twice this. */
    private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

    private static final int MAX_RECEIVED_COUNT = 64;

    /** A client's write that needs a reconciliation waits for this long after the start of the epoch, and is refused later. */
    private static final long RECONCILIATION_TIMEOUT_NANOS = 4_000_000_000L;

    private final HostContext context;
    private final OwnerPorts ports;
    private final StorageFaultReporter storageFaults;
    private final long epoch;
    private final long startNanos;
    private final EntryBuilder entry;
    private final KeyDeduplicator keys;
    private final ReconciliationGuard reconciliation;
    private final TimerPacer timers;
    private final TakeoverQueue takeoverQueue;
    private final WriteReserve reserve = new WriteReserve();

    /** Internal writes that wait for a reconciliation. The next owner would repeat the calls that they answer. */
    private List<MachineRequest> blockedWrites = new ArrayList<>();
    /** By the id origin of a replica's writes, the highest fenced id. */
    private final TreeMap<Long, Long> fences = new TreeMap<>();

    /** The first {@link #receivedCount} wait for their admission, and the others for their reuse. */
    private final List<ForwardedWrite> receivedWrites = new ArrayList<>();

    private int receivedCount;
    private boolean admitting;
    private long unappliedBytes;
    private long nextProposalNanos = Long.MIN_VALUE;
    private long proposedCutNumber;
    private int proposedFeatureLevel;
    private boolean reconciliationTimedOut;
    private boolean active = true;

    Owner(HostContext context, OwnerPorts ports, StorageFaultReporter storageFaults, long epoch) {
        this.context = context;
        this.ports = ports;
        this.storageFaults = storageFaults;
        this.epoch = epoch;
        startNanos = context.getNowNanos();
        takeoverQueue = new TakeoverQueue(startNanos);
        entry = new EntryBuilder(context.getProtocol());
        this.keys = new KeyDeduplicator(ports, entry, this::checkNewWrite, storageFaults);
        timers = new TimerPacer(context.getTopology().sharding().shardCount());
        reconciliation = new ReconciliationGuard(ports, epoch);
        activateRequiredFeatureLevel();
    }

    long getEpoch() {
        return epoch;
    }

    boolean isActive() {
        return active;
    }

    void endEpoch() {
        active = false;
    }

    private long getLeaseExpiryNanos() {
        GroupStatus status = ports.replica().getGroupStatus();
        return status.term() == epoch ? status.leaseExpiryNanos() : Long.MIN_VALUE;
    }

    boolean hasLease() {
        return context.getNowNanos() < getLeaseExpiryNanos();
    }

    /** Queues {@code write} until the end of the cycle at most, so that the cache misses of several key checks overlap. */
    void receiveWrite(int originNode, long requestId, RequestRow write) {
        if (receivedCount == receivedWrites.size()) {
            receivedWrites.add(new ForwardedWrite());
        }
        try {
            receivedWrites
                    .get(receivedCount)
                    .initialize(
                            originNode, requestId, write, context.getProtocol().getRequestFormat());
        } catch (MalformedDataException _) {
            ports.refusals().sendRefusal(originNode, requestId, ForwardRefusal.UNDECODABLE);
            return;
        }
        if (++receivedCount >= MAX_RECEIVED_COUNT) {
            admitReceivedWrites();
        }
    }

    private void admitReceivedWrites() {
        if (admitting) {
            return;
        }
        admitting = true;
        admitQueuedUpdates();
        // A refusal's callback can submit another write.
        for (int start = 0; start < receivedCount; ) {
            int end = Math.min(receivedCount, start + MAX_RECEIVED_COUNT);
            keys.prefetchKeys(receivedWrites, start, end);
            for (; start < end; start++) {
                ForwardedWrite forwarded = receivedWrites.get(start);
                if (!takeoverQueue.tryAddWrite(forwarded)) {
                    admitWrite(forwarded);
                }
            }
        }
        receivedCount = 0;
        admitting = false;
    }

    private void admitQueuedUpdates() {
        while (takeoverQueue.isActive()) {
            takeoverQueue.advanceTime(context.getNowNanos());
            ForwardedWrite update = takeoverQueue.pollDueWrite(context.getClusterTimeMillis());
            if (update == null) {
                return;
            }
            admitWrite(update);
        }
    }

    private void admitWrite(ForwardedWrite forwarded) {
        boolean keyed = forwarded.row.getIdempotency() == Idempotency.KEYED;
        // A retry of a stored key changes nothing, so a keyed write is checked once its key is known to be unused.
        ForwardRefusal refusal = keyed ? null : checkNewWrite(forwarded);
        if (mayHaveLostSettings() || isFenced(forwarded)) {
            ports.refuseWrite(forwarded, ForwardRefusal.UNAVAILABLE);
        } else if (refusal != null) {
            ports.refuseWrite(forwarded, refusal);
        } else if (!tryAdmitBytes(forwarded)) {
            ports.refuseWrite(forwarded, ForwardRefusal.OVERLOADED);
        } else if (isStorageBehind(forwarded.row)) {
            // The origin repeats an unavailable write, at the next owner if there is one.
            ports.refuseWrite(
                    forwarded,
                    storageFaults.isHandoverExpected() ? ForwardRefusal.UNAVAILABLE : ForwardRefusal.OVERLOADED);
        } else if (keyed) {
            keys.appendWriteOrRetry(forwarded);
        } else if (!ports.hasCapacity(forwarded, 0)) {
            ports.refuseWrite(forwarded, ForwardRefusal.NO_CAPACITY);
        } else {
            entry.addWrite(NodeIds.getSite(forwarded.originNode), forwarded.requestId, forwarded.row);
        }
        proposeIfFull();
    }

    void addFence(int originNode, ForwardFence fence) {
        admitReceivedWrites();
        fences.merge(fence.idOrigin(), fence.requestId(), Math::max);
        entry.addRetry(NodeIds.getSite(originNode), fence.requestId());
    }

    private boolean isFenced(ForwardedWrite forwarded) {
        Map.Entry<Long, Long> fence = fences.isEmpty() ? null : fences.floorEntry(forwarded.requestId);
        return fence != null && forwarded.requestId < fence.getValue();
    }

    private @Nullable ForwardRefusal checkNewWrite(ForwardedWrite forwarded) {
        if (isFenced(forwarded)) {
            return ForwardRefusal.UNAVAILABLE;
        }
        if (!reconciliation.blocksWrite(forwarded.getWrite())) {
            return null;
        }
        return reconciliationTimedOut ? ForwardRefusal.DESTINATION_BLOCKED : ForwardRefusal.UNAVAILABLE;
    }

    /** Finishing admitted work comes before admitting more. */
    private boolean tryAdmitBytes(ForwardedWrite forwarded) {
        RequestRow write = forwarded.row;
        return unappliedBytes < (write.getWorkClass() == WorkClass.DECISION ? 2 : 1) * MAX_UNAPPLIED_BYTES
                || (unappliedBytes < MAX_UNAPPLIED_BYTES * 3 / 2
                        && reserve.tryAdmitWrite(write.getParticipantId(), write.getWeight(), context.getNowNanos()));
    }

    private boolean isStorageBehind(RequestRow write) {
        boolean logFull = write.getWorkClass() == WorkClass.NEW_WRITE
                && context.getEnvironment().getCapacity().getLogMemory().isFull()
                && (unappliedBytes >= MAX_ENTRY_BYTES || ports.replica().isAwaitingCheckpoint());
        return logFull
                || (write.getWorkClass() != WorkClass.DECISION && ports.store().isBacklogged());
    }

    @Override
    public boolean canAddMessage() {
        return unappliedBytes < 3 * MAX_UNAPPLIED_BYTES && (entry.size() < MAX_ENTRY_BYTES || hasLease());
    }

    @Override
    public void addMessage(int source, long sequence, ByteReader content) {
        ByteReader message = EntryBuilder.skipMessageHeader(content.duplicate());
        if (message.hasRemaining()) {
            ports.getMachine().onMessageProposed(message);
        }
        entry.addMessage(source, sequence, content);
        proposeIfFull();
    }

    void addInternalWrite(MachineRequest write) {
        if (reconciliation.blocksWrite(write)) {
            blockedWrites.add(write);
            return;
        }
        entry.addWrite(CommandSink.NO_ORIGIN, 0, Principal.OPERATOR, write);
        proposeIfFull();
    }

    private void activateRequiredFeatureLevel() {
        ReplicatedStateMachine machine = ports.getMachine();
        int requiredLevel =
                Math.max(context.getConfig().featureLevels().getMinActiveLevel(), machine.getFinalizedFeatureLevel());
        if (requiredLevel > Math.max(machine.getFeatureLevel(), proposedFeatureLevel)) {
            proposedFeatureLevel = requiredLevel;
            entry.addFeatureLevelActivation(requiredLevel);
        }
    }

    @Override
    public void addCut(long cutNumber) {
        if (cutNumber > proposedCutNumber) {
            proposedCutNumber = cutNumber;
            entry.addCut(cutNumber);
        }
    }

    @Override
    public void addChannelControl(ChannelControl control) {
        entry.addChannelControl(control);
        proposeIfFull();
    }

    void addArchiveUpdate(ByteWriter update) {
        entry.addArchiveUpdate(update);
        proposeIfFull();
    }

    void onKeyedWriteApplied() {
        keys.countAppliedKey();
    }

    void onEntryApplied(LogEntry applied) {
        keys.releaseAppliedKeys();
        unappliedBytes -= applied.payload().length;
        timers.onEntryApplied(context.getNowNanos());
        activateRequiredFeatureLevel();
    }

    void onTick() {
        reconciliationTimedOut = context.getNowNanos() - startNanos >= RECONCILIATION_TIMEOUT_NANOS;
        if (reconciliation.removeReconciledPeers(reconciliationTimedOut)) {
            List<MachineRequest> writes = blockedWrites;
            blockedWrites = new ArrayList<>();
            writes.forEach(this::addInternalWrite);
        }
        if (takeoverQueue.isActive()) {
            admitReceivedWrites();
        }
        fireTimers();
    }

    private void fireTimers() {
        long nowMillis = context.getClusterTimeMillis();
        long dueMillis = ports.getMachine().getNextTimerMillis();
        int maxCount = timers.selectCount(
                nowMillis - Math.min(dueMillis, nowMillis),
                ports.replica().getGroupStatus().servingSiteMask(),
                context.getNowNanos());
        if (dueMillis <= nowMillis && hasLease() && !reconciliation.blocksTimers(nowMillis)) {
            entry.addTimers(epoch, maxCount);
        }
    }

    /** A change of the settings must wait for every peer's copy, or it could replace a lost one and reuse a participant's id. */
    private boolean mayHaveLostSettings() {
        return ports.replica().getShard() == context.getTopology().sharding().getControlShard()
                && ports.state().get().getChannels().getSuspensions().findSuspendedPeer(0) >= 0;
    }

    /** Proposes the next entry if the entry interval has passed, and returns when to call again. */
    long flushDecisions() {
        admitReceivedWrites();
        if (hasWork() && context.getNowNanos() >= nextProposalNanos) {
            proposeEntry();
            // All shards of a worker propose at the same instants, so that they share frames and fsyncs.
            long intervalNanos = context.getEntryIntervalNanos();
            nextProposalNanos = (Math.floorDiv(context.getNowNanos(), intervalNanos) + 1) * intervalNanos;
        }
        if (!hasWork()) {
            return Long.MAX_VALUE;
        }
        context.getEnvironment().onEntryDeferred(ports.replica().getShard());
        return nextProposalNanos;
    }

    private boolean hasWork() {
        return !entry.isEmpty() && hasLease();
    }

    private void proposeIfFull() {
        if (entry.size() >= MAX_ENTRY_BYTES && hasLease()) {
            proposeEntry();
        }
    }

    private void proposeEntry() {
        if (!entry.isEmpty()) {
            long knownCutNumber = context.getCutClock().getCutNumber();
            if (knownCutNumber > ports.state().get().getChannels().getCutNumber()) {
                addCut(knownCutNumber);
            }
            byte[] payload = entry.takePayload();
            unappliedBytes += payload.length;
            timers.onEntryProposed(context.getNowNanos());
            context.getConsensus().proposeEntry(ports.replica().getShard(), epoch, payload);
        }
    }
}
