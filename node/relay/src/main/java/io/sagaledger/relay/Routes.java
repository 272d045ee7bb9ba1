package io.sagaledger.relay;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one node knows of the cluster's relays. Its relay replaces the immutable value, and its workers read it.
 *
 * @param servingNodesBySite the healthy relays with current settings that exchange heartbeats with this node
 * @param clocks by node, including this one
 * @param streamsByParticipant the streams of the serving nodes
 * @param unreachableNodesByEndpoint the serving nodes that cannot connect to an endpoint
 * @param offlineEndpoints those that no serving site has reached for 5 s
 */
public record Routes(
        int localNode,
        List<List<Integer>> servingNodesBySite,
        Map<Integer, RelayClock> clocks,
        Map<Integer, List<StreamLocation>> streamsByParticipant,
        Map<EndpointId, Set<Integer>> unreachableNodesByEndpoint,
        Set<EndpointId> offlineEndpoints) {
    // A route's penalty is the sum of these and of the distance between the sites' numbers.
    private static final int AVOIDED_PENALTY = NodeIds.SITE_COUNT;
    private static final int FAILING_PENALTY = 2 * AVOIDED_PENALTY;
    private static final int SUSPECT_PENALTY = 2 * FAILING_PENALTY;

    /** Adding {@code offsetNanos} to this node's clock gives a lower bound of the clock of a relay's process. A reboot resets that clock. */
    public record RelayClock(long processId, long offsetNanos) {
        /** A relay drops the frames that have it. */
        static final RelayClock UNKNOWN = new RelayClock(-1, 0);
    }

    public record StreamLocation(int node, long openedMillis, boolean isStalled) {}

    /** Returns the routes of a node that has heard no relay, with which its workers use its own. */
    public static Routes createLocal(int localNode, long processId) {
        return new Routes(
                localNode, List.of(), Map.of(localNode, new RelayClock(processId, 0)), Map.of(), Map.of(), Set.of());
    }

    public boolean isOffline(EndpointId endpoint) {
        return !offlineEndpoints.isEmpty() && offlineEndpoints.contains(endpoint);
    }

    public boolean hasOfflineEndpoint(Settings.Participant participant) {
        return Stream.of(ApprovalRole.values())
                .anyMatch(role -> participant.approvesRole(role) && isOffline(new EndpointId(participant.id(), role)));
    }

    RelayClock getClock(int node) {
        return clocks.getOrDefault(node, RelayClock.UNKNOWN);
    }

    public List<StreamLocation> listStreams(int participantId) {
        return streamsByParticipant.getOrDefault(participantId, List.of());
    }

    /** Returns the participant's relay in the nearest site that reaches the endpoint, or this node if no relay serves. */
    int selectPushRelay(EndpointId endpoint, Set<Integer> suspectNodes) {
        Set<Integer> unreachableNodes = unreachableNodesByEndpoint.getOrDefault(endpoint, Set.of());
        int localSite = NodeIds.getSite(localNode);
        int bestNode = localNode;
        int bestPenalty = Integer.MAX_VALUE;
        for (int offset = 0; offset < servingNodesBySite.size() && bestPenalty > 0; offset++) {
            int node = selectSiteRelay(endpoint.participantId(), (localSite + offset) % NodeIds.SITE_COUNT);
            if (node != NodeIds.NONE) {
                int penalty = computePenalty(node, unreachableNodes.contains(node), suspectNodes);
                bestNode = penalty < bestPenalty ? node : bestNode;
                bestPenalty = Math.min(bestPenalty, penalty);
            }
        }
        return bestNode;
    }

    /** Uses rendezvous hashing, so that a node's loss moves only its own participants. Returns NONE if no node of {@code site} serves. */
    int selectSiteRelay(int participantId, int site) {
        int bestNode = NodeIds.NONE;
        long bestWeight = Long.MIN_VALUE;
        for (int node : servingNodesBySite.get(site)) {
            long weight = Hashing.komihash5_0().hashLongLongToLong(participantId, node);
            if (weight >= bestWeight) {
                bestNode = node;
                bestWeight = weight;
            }
        }
        return bestNode;
    }

    /** Returns the node of the nearest working stream, or NONE if there is no stream. Workers spread over equally good ones. */
    int selectPullRelay(int participantId, int worker, int avoidedSite, Set<Integer> suspectNodes) {
        List<StreamLocation> streams = listStreams(participantId);
        int bestPenalty = Integer.MAX_VALUE;
        int bestCount = 0;
        for (StreamLocation stream : streams) {
            int penalty = computePenalty(stream, avoidedSite, suspectNodes);
            bestCount = penalty < bestPenalty ? 1 : bestCount + (penalty == bestPenalty ? 1 : 0);
            bestPenalty = Math.min(bestPenalty, penalty);
        }
        int skippedCount = (NodeIds.getIndexInSite(localNode) + worker) % Math.max(1, bestCount);
        for (StreamLocation stream : streams) {
            if (computePenalty(stream, avoidedSite, suspectNodes) == bestPenalty && skippedCount-- == 0) {
                return stream.node();
            }
        }
        return NodeIds.NONE;
    }

    private int computePenalty(StreamLocation stream, int avoidedSite, Set<Integer> suspectNodes) {
        return computePenalty(stream.node(), stream.isStalled(), suspectNodes)
                + (NodeIds.getSite(stream.node()) == avoidedSite ? AVOIDED_PENALTY : 0);
    }

    private int computePenalty(int node, boolean isFailing, Set<Integer> suspectNodes) {
        return Math.abs(NodeIds.getSite(node) - NodeIds.getSite(localNode))
                + (isFailing ? FAILING_PENALTY : 0)
                + (suspectNodes.contains(node) ? SUSPECT_PENALTY : 0);
    }
}
