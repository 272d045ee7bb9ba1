package io.sagaledger.replica.ownership;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.ArchiveAccess;
import io.sagaledger.replica.ShardStore;
import io.sagaledger.replica.worker.HostContext;
import io.sagaledger.replica.worker.MessageType;
import io.sagaledger.replica.worker.PeerLink;
import io.sagaledger.replica.worker.ReplicaView;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects a shard's uploader, which writes its history and backup to the archive. That is the owner, unless a serving follower reaches
 * the archive better. Two uploaders at a time only repeat work: both upload committed data, and one update per catalog version applies.
 */
public final class UploadDelegation {
    private static final Logger LOGGER = LoggerFactory.getLogger(UploadDelegation.class);
    private static final long OFFER_INTERVAL_NANOS = 1_000_000_000;
    private static final long GRANT_LIFETIME_NANOS = 3 * OFFER_INTERVAL_NANOS;

    private record Grant(int node, ArchiveAccess access, long epoch, long expiryNanos) {}

    private final HostContext context;
    private final ReplicaView replica;
    private final Ownership ownership;
    private final ShardStore store;
    private ArchiveAccess access = ArchiveAccess.NONE;
    private long nextOfferNanos = Long.MIN_VALUE;

    /** The last one that this replica sent or received. */
    private @Nullable Grant grant;

    public UploadDelegation(HostContext context, ReplicaView replica, Ownership ownership, ShardStore store) {
        this.context = context;
        this.replica = replica;
        this.ownership = ownership;
        this.store = store;
    }

    public boolean isUploader() {
        Grant current = findValidGrant();
        return current == null
                ? replica.isOwner()
                : current.node() == context.getConfig().node() && replica.isServing();
    }

    private @Nullable Grant findValidGrant() {
        return grant != null && grant.epoch() == getEpoch() && context.getNowNanos() < grant.expiryNanos()
                ? grant
                : null;
    }

    private long getEpoch() {
        return replica.getGroupStatus().term();
    }

    public void onTick() {
        if (context.getNowNanos() >= nextOfferNanos) {
            nextOfferNanos = context.getNowNanos() + OFFER_INTERVAL_NANOS;
            access = store.getArchiveAccess();
            sendOffer();
        }
        long epoch = getEpoch();
        boolean mayPropose = isUploader() && (!replica.isOwner() || ownership.hasLease());
        store.maintainArchive(
                context.getClusterTimeMillis(), epoch, mayPropose ? update -> proposeUpdate(epoch, update) : null);
    }

    private void sendOffer() {
        PeerLink leader = replica.isServing() && access.isBetterThan(ArchiveAccess.UNREACHABLE)
                ? replica.findLinkToLeader()
                : null;
        if (leader != null) {
            leader.beginMessage(MessageType.UPLOAD_OFFER, replica.getShard())
                    .writeBoolean(access == ArchiveAccess.HEALTHY);
        }
    }

    public void onOffer(PeerLink link, ByteReader message) {
        ArchiveAccess offered = message.readBoolean() ? ArchiveAccess.HEALTHY : ArchiveAccess.UNRELIABLE;
        Grant current = findValidGrant();
        if (ownership.hasLease()
                && offered.isBetterThan(access)
                && (current == null || current.node() == link.getNode() || offered.isBetterThan(current.access()))) {
            grant = new Grant(link.getNode(), offered, getEpoch(), context.getNowNanos() + GRANT_LIFETIME_NANOS);
            link.beginMessage(MessageType.UPLOAD_GRANT, replica.getShard()).writeVarLong(getEpoch());
        }
    }

    public void onGrant(long epoch) {
        if (epoch != getEpoch()) {
            return;
        }
        if (findValidGrant() == null) {
            LOGGER.info(
                    "Uploading shard={} instead of its owner, which has worse access to the archive",
                    replica.getShard());
        }
        grant = new Grant(context.getConfig().node(), access, epoch, context.getNowNanos() + GRANT_LIFETIME_NANOS);
    }

    private void proposeUpdate(long epoch, ByteWriter update) {
        PeerLink leader = replica.findLinkToLeader();
        if (leader == null) {
            ownership.addArchiveUpdate(update);
            return;
        }
        ByteWriter message = leader.beginMessage(MessageType.PROPOSE_ARCHIVE_UPDATE, replica.getShard());
        message.writeVarLong(epoch);
        message.writeBytes(update.toByteArray());
    }

    public void onProposal(ByteReader message) {
        // An update from another epoch can describe history that a forced recovery has replaced.
        if (message.readVarLong() == getEpoch()) {
            ByteWriter update = new ByteWriter();
            byte[] content = message.readBytes();
            update.writeRaw(content, 0, content.length);
            ownership.addArchiveUpdate(update);
        }
    }
}
