package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.message.ClaimGrant;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.TransactionIds;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The anchor times of the grants that no saga of this shard has consumed yet, and counts of the sagas that got none. */
public final class ClaimGrants {
    private record TransferKey(long account, long keyHash, long fingerprint) {
        static TransferKey of(ClaimGrant grant) {
            return new TransferKey(grant.getAccount(), grant.getKeyHash(), grant.getFingerprint());
        }

        static TransferKey of(TransferRecord transfer, MachineContext context) {
            return new TransferKey(
                    transfer.getPayer(),
                    transfer.getKeyHash(),
                    computeFingerprint(context, transfer.getPayerParticipantId(), transfer.getKey()));
        }
    }

    private final MachineContext context;

    /** The grants that precede their transfers, in the order of their arrival. Each lasts until its window ends. */
    private final LinkedHashMap<TransferKey, Long> earlyAnchors = new LinkedHashMap<>();

    /** The grants that this replica has proposed as the owner, and not applied. They are not replicated state. */
    private final Map<TransferKey, Long> proposedAnchors = new HashMap<>();

    /** They withhold grants. */
    public final EarlyRejections earlyRejections = new EarlyRejections();

    private long duplicateCount;
    private long overdueCount;

    public ClaimGrants(MachineContext context) {
        this.context = context;
    }

    /**
     * Returns the fingerprint by which a grant names the claim of {@code transactionId}. While two shards have different levels, their grants match
     * no transfer, whose worker then reads the claim.
     */
    public static long computeFingerprint(MachineContext context, int participantId, PackedKey transactionId) {
        return TransactionIds.computeFingerprint(transactionId)
                + (context.getRules().bindsGrantsToParticipants() ? participantId + 1L : 0);
    }

    public void addEarlyGrant(ClaimGrant grant) {
        removeExpiredGrants();
        if (coversPresentTime(grant.getAnchorMillis())) {
            earlyAnchors.putLast(TransferKey.of(grant), grant.getAnchorMillis());
        }
    }

    public void removeExpiredGrants() {
        while (!earlyAnchors.isEmpty()
                && !coversPresentTime(earlyAnchors.firstEntry().getValue())) {
            earlyAnchors.pollFirstEntry();
        }
    }

    /** Returns whether a grant covers {@code transfer}, which starts now. */
    public boolean tryTakeEarlyGrant(TransferRecord transfer) {
        Long anchorMillis = earlyAnchors.isEmpty() ? null : earlyAnchors.remove(TransferKey.of(transfer, context));
        return anchorMillis != null && coversPresentTime(anchorMillis);
    }

    private boolean coversPresentTime(long anchorMillis) {
        return TransactionIds.isInWindow(anchorMillis, context.getTimeMillis());
    }

    public void addProposal(ClaimGrant grant) {
        proposedAnchors.put(TransferKey.of(grant), grant.getAnchorMillis());
    }

    public void removeProposal(ClaimGrant grant) {
        if (!proposedAnchors.isEmpty()) {
            proposedAnchors.remove(TransferKey.of(grant));
        }
    }

    public void clearProposals() {
        proposedAnchors.clear();
    }

    /** Returns whether this replica has proposed a grant that covers {@code transfer}. Only the calls of endpoints may depend on it. */
    public boolean isGrantProposed(TransferRecord transfer) {
        Long anchorMillis = proposedAnchors.isEmpty() ? null : proposedAnchors.get(TransferKey.of(transfer, context));
        return anchorMillis != null
                && TransactionIds.isInWindow(
                        anchorMillis, transfer.getFirstStep().timeMillis());
    }

    public void countDuplicate() {
        duplicateCount++;
    }

    public long getDuplicateCount() {
        return duplicateCount;
    }

    public void countOverdueClaim() {
        overdueCount++;
    }

    public long getOverdueCount() {
        return overdueCount;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(duplicateCount);
        writer.writeVarLong(overdueCount);
        writer.writeVarLong(earlyAnchors.size());
        earlyAnchors.forEach((key, anchorMillis) -> {
            writer.writeVarLong(key.account());
            writer.writeLong(key.keyHash());
            writer.writeLong(key.fingerprint());
            writer.writeVarLong(anchorMillis);
        });
        if (context.getRules().keepsEarlyRejections()) {
            earlyRejections.writeTo(writer);
        }
    }

    public void restore(ByteReader reader) {
        duplicateCount = reader.readVarLong();
        overdueCount = reader.readVarLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            earlyAnchors.put(
                    new TransferKey(reader.readVarLong(), reader.readLong(), reader.readLong()), reader.readVarLong());
        }
        if (context.getRules().keepsEarlyRejections()) {
            earlyRejections.restore(reader);
        }
    }
}
