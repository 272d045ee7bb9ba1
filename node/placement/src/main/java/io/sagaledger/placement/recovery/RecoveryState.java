package io.sagaledger.placement.recovery;

import io.sagaledger.consensus.PlannedRecovery;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.ClusterMapCodec;
import io.sagaledger.placement.wire.RecoveryStateMessage;
import io.sagaledger.replica.log.ForcedGenerationEntry;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a node stores of its forced recovery.
 *
 * @param participants the nodes that keep their data; empty once the recovery is established
 * @param map applies until the node has stored or received another under the same recovery id
 */
public record RecoveryState(RecoveryIdentity identity, Set<Integer> participants, ClusterMap map) {
    /** Sorts {@code participants}, so that the encoding is deterministic. */
    public RecoveryState {
        participants = Collections.unmodifiableSet(new TreeSet<>(participants));
    }

    PlannedRecovery toPlannedRecovery() {
        return new PlannedRecovery(
                identity.id(), identity.generation(), participants, ForcedGenerationEntry.encodePayload());
    }

    static RecoveryState fromMessage(RecoveryStateMessage message) {
        return new RecoveryState(
                RecoveryIdentity.fromMessage(message.getIdentity()),
                Set.copyOf(message.getParticipantsList()),
                ClusterMapCodec.decodeBytes(message.getMap()));
    }

    RecoveryStateMessage toMessage() {
        return RecoveryStateMessage.newBuilder()
                .setIdentity(identity.toMessage())
                .addAllParticipants(participants)
                .setMap(ClusterMapCodec.encodeBytes(map))
                .build();
    }
}
