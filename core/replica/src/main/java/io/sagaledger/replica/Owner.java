package io.sagaledger.replica;

import io.sagaledger.consensus.GroupStatus;
import io.sagaledger.consensus.LogEntry;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Principal;
import io.sagaledger.model.Request;
import io.sagaledger.model.TransferId;

/**
 * The ownership of a shard for one epoch. It exists once the leader has applied the first entry of its term, and so every earlier
 * entry. Without the lease it proposes nothing.
 */
final class Owner {
    private static final int MAX_ENTRY_BYTES = 256 << 10;
    /** New work is refused above this volume of proposed and unapplied entries; decisions at twice this. */
    private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

    private static final long MAX_CHANNEL_BACKLOG = 1 << 16;
    private static final int MAX_EXPIRIES_PER_TICK = 1024;

    private final HostContext context;
    private final Replica replica;
    private final long epoch;
    private final EntryBuilder entry = new EntryBuilder();
    private final KeyDeduplicator keys;
    private long unappliedBytes;
    private long nextProposalNanos = Long.MIN_VALUE;
    private long proposedCutNumber;

    Owner(HostContext context, Replica replica, long epoch) {
        this.context = context;
        this.replica = replica;
        this.epoch = epoch;
        this.keys = new KeyDeduplicator(replica, entry);
    }

    long getEpoch() {
        return epoch;
    }

    boolean hasLease() {
        GroupStatus status = replica.getGroupStatus();
        return status.term() == epoch && context.getNowNanos() < status.leaseExpiryNanos();
    }

    void admitWrite(ForwardedWrite forwarded) {
        if (!hasCapacity(forwarded.write())) {
            replica.refuseWrite(forwarded, Refusal.OVERLOADED);
        } else if (forwarded.write() instanceof Request.KeyedWrite keyedWrite) {
            keys.appendWriteOrRetry(forwarded, keyedWrite);
        } else {
            entry.addWrite(
                    NodeIds.getSite(forwarded.originNode()),
                    forwarded.requestId(),
                    forwarded.principal(),
                    forwarded.write());
        }
        proposeIfFull();
    }

    /** Finishing admitted sagas comes before admitting more, and a stalled destination refuses only its own transfers. */
    private boolean hasCapacity(Request.Write write) {
        if (write instanceof Request.ForTransfer) {
            return unappliedBytes < 2 * MAX_UNAPPLIED_BYTES;
        }
        if (unappliedBytes >= MAX_UNAPPLIED_BYTES || replica.getStore().isBacklogged()) {
            return false;
        }
        return switch (write) {
            case Request.CreateTransfer transfer -> canStartSaga(transfer.payee());
            case Request.CreateRefund refund -> canStartSaga(refund.payee());
            default -> true;
        };
    }

    private boolean canStartSaga(long payee) {
        int payeeShard = context.getTopology().sharding().getShard(payee);
        return replica.getMachine().getInFlightCount() < context.getConfig().maxInFlightSagas()
                && replica.getSender().getBacklog(payeeShard) < MAX_CHANNEL_BACKLOG;
    }

    /** Returns false if the next entry is full. */
    boolean tryAddMessage(ChannelMessage message) {
        if (entry.size() >= MAX_ENTRY_BYTES) {
            return false;
        }
        entry.addChannelMessage(message);
        return true;
    }

    void addVerdict(TransferId id, boolean approved) {
        entry.addWrite(EntryBuilder.NO_ORIGIN, 0, Principal.OPERATOR, new Request.SubmitVerdict(id, approved, epoch));
        proposeIfFull();
    }

    void addCancelDelivered(TransferId id) {
        entry.addCancelDelivered(epoch, id);
        proposeIfFull();
    }

    void addCut(long cutNumber) {
        if (cutNumber > proposedCutNumber) {
            proposedCutNumber = cutNumber;
            entry.addCut(cutNumber);
        }
    }

    void onKeyedWriteApplied() {
        keys.releaseOldestKey();
    }

    void onEntryApplied(LogEntry applied) {
        unappliedBytes -= applied.payload().length;
    }

    void onTick() {
        if (hasLease() && replica.getMachine().getNextDeadlineMillis() <= context.getClusterTimeMillis()) {
            entry.addExpiry(epoch, MAX_EXPIRIES_PER_TICK);
        }
    }

    /** Proposes the next entry if the entry interval has passed, and returns when to call again. */
    long flushDecisions() {
        if (hasWork() && context.getNowNanos() >= nextProposalNanos) {
            replica.getReceiver().proposeMessages(this);
            proposeEntry();
            // All shards of a worker propose at the same instants, so that they share frames and fsyncs.
            long intervalNanos = Math.max(1, context.getConfig().entryIntervalNanos());
            nextProposalNanos = (Math.floorDiv(context.getNowNanos(), intervalNanos) + 1) * intervalNanos;
        }
        return hasWork() ? nextProposalNanos : Long.MAX_VALUE;
    }

    private boolean hasWork() {
        return (entry.size() > 0 || replica.getReceiver().hasUnproposedMessages()) && hasLease();
    }

    private void proposeIfFull() {
        if (entry.size() >= MAX_ENTRY_BYTES && hasLease()) {
            proposeEntry();
        }
    }

    private void proposeEntry() {
        if (entry.size() > 0) {
            unappliedBytes += entry.size();
            context.getConsensus().proposeEntry(replica.getShard(), epoch, entry.takePayload());
        }
    }
}
