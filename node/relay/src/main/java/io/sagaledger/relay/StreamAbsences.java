package io.sagaledger.relay;

import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts for how long each pulling participant has had no stream in the cluster, or only silent ones. */
final class StreamAbsences {
    private static final long OFFLINE_TICKS = Relay.OFFLINE_DELAY_NANOS / Relay.TICK_NANOS;

    private Map<Integer, Integer> tickCountsByParticipant = Map.of();
    private List<Integer> pullingParticipantIds = List.of();
    private long settingsVersion = -1;

    /** Adds the endpoints of the participants that have been absent for 5 s to {@code offlineEndpoints}. */
    void recordTick(Settings settings, Set<Integer> participantsWithStream, Set<EndpointId> offlineEndpoints) {
        if (settings.version() != settingsVersion) {
            settingsVersion = settings.version();
            pullingParticipantIds = settings.participantsById().values().stream()
                    .filter(Settings.Participant::pullsMessages)
                    .map(Settings.Participant::id)
                    .toList();
        }
        Map<Integer, Integer> tickCounts = new HashMap<>();
        for (Integer participantId : pullingParticipantIds) {
            if (!participantsWithStream.contains(participantId)) {
                int tickCount = tickCountsByParticipant.getOrDefault(participantId, 0);
                tickCounts.put(participantId, tickCount < OFFLINE_TICKS ? tickCount + 1 : tickCount);
                if (tickCount >= OFFLINE_TICKS) {
                    offlineEndpoints.add(new EndpointId(participantId, ApprovalRole.PAYER));
                    offlineEndpoints.add(new EndpointId(participantId, ApprovalRole.PAYEE));
                }
            }
        }
        tickCountsByParticipant = tickCounts;
    }

    /** Forgets all absences, because a node without a quorum may not see the streams that exist. */
    void clear() {
        tickCountsByParticipant = Map.of();
    }
}
