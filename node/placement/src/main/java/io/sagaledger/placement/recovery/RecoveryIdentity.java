package io.sagaledger.placement.recovery;

import io.sagaledger.placement.wire.RecoveryIdentityMessage;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;

/**
 * The forced recovery to which a node belongs. Only nodes with the same {@code id} replicate to each other. A recovery is <i>pending</i> until
 * every shard has committed its {@code generation}, and <i>established</i> from then on.
 *
 * @param id random, or 0 for a cluster without a forced recovery
 * @param baseId the newest recovery that is known to be established: this one, or else an ancestor
 * @param ancestorIds the recoveries that this one replaces
 * @param lossStartMillis the log time after which this recovery, or a pending one that it repeats, can have lost writes
 */
public record RecoveryIdentity(
        long id, long generation, long baseId, long baseGeneration, Set<Long> ancestorIds, long lossStartMillis) {
    public static final RecoveryIdentity INITIAL = new RecoveryIdentity(0, 0, 0, 0, Set.of(), 0);

    /** Sorts {@code ancestorIds}, so that the encoding is deterministic. */
    public RecoveryIdentity {
        ancestorIds = Collections.unmodifiableSet(new TreeSet<>(ancestorIds));
    }

    public boolean isEstablished() {
        return id == baseId;
    }

    public String formatId() {
        return HexFormat.of().toHexDigits(id);
    }

    /** Returns the name of something that each recovery stores separately. */
    public String qualifyName(String name) {
        return id == 0 ? name : name + "." + formatId();
    }

    RecoveryIdentity toEstablished() {
        return new RecoveryIdentity(id, generation, id, generation, ancestorIds, lossStartMillis);
    }

    /** Returns whether this is the recovery {@code otherId} or one that replaces it. */
    public boolean continuesRecovery(long otherId) {
        return id == otherId || ancestorIds.contains(otherId);
    }

    static RecoveryIdentity fromMessage(RecoveryIdentityMessage message) {
        return new RecoveryIdentity(
                message.getId(),
                message.getGeneration(),
                message.getBaseId(),
                message.getBaseGeneration(),
                Set.copyOf(message.getAncestorIdsList()),
                message.getLossStartMillis());
    }

    RecoveryIdentityMessage toMessage() {
        return RecoveryIdentityMessage.newBuilder()
                .setId(id)
                .setGeneration(generation)
                .setBaseId(baseId)
                .setBaseGeneration(baseGeneration)
                .addAllAncestorIds(ancestorIds)
                .setLossStartMillis(lossStartMillis)
                .build();
    }
}
