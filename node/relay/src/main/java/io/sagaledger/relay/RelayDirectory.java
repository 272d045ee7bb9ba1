package io.sagaledger.relay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.Settings;
import io.sagaledger.relay.wire.Heartbeat;
import io.sagaledger.relay.wire.OpenStream;
import io.sagaledger.relay.wire.RelayState;
import io.sagaledger.relay.wire.UnreachableEndpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Exchanges heartbeats with the other relays, and derives this node's {@link Routes}. It counts ticks, so its own pause expires nothing. */
final class RelayDirectory {
    private static final int HEARTBEAT_INTERVAL_TICKS = 2;
    private static final int SILENCE_TIMEOUT_TICKS = 10;
    private static final int MAX_SETTINGS_LAG_TICKS = 10;
    private static final int CLOCK_SAMPLE_COUNT = 8;

    private static final class Peer {
        final long processId;
        /** Each is below the true offset by the delay of its heartbeat. */
        final long[] clockOffsetsNanos = new long[CLOCK_SAMPLE_COUNT];

        int nextSampleIndex;
        long lastNanoTime = Long.MIN_VALUE;
        int silentTickCount;
        boolean hearsThisNode;
        long settingsVersion;
        long awaitedSettingsVersion;
        int settingsLagTickCount;
        ByteString stateBytes = ByteString.EMPTY;
        RelayState state = RelayState.getDefaultInstance();

        Peer(long processId) {
            this.processId = processId;
            Arrays.fill(clockOffsetsNanos, Long.MIN_VALUE);
        }

        /** A relay holds back the lines of owners whose settings are newer than its own. */
        void measureSettingsLag(long localVersion) {
            boolean hasCaughtUp = settingsVersion >= awaitedSettingsVersion;
            awaitedSettingsVersion = hasCaughtUp ? localVersion : awaitedSettingsVersion;
            settingsLagTickCount = hasCaughtUp ? 0 : Math.min(settingsLagTickCount + 1, MAX_SETTINGS_LAG_TICKS);
        }
    }

    private final int node;
    private final long processId;
    private final RelayEnvironment environment;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final StreamAbsences absences = new StreamAbsences();

    private Map<Integer, RelayState> servingStates = Map.of();
    private RelayState ownState = RelayState.getDefaultInstance();
    private ByteString ownStateBytes = ByteString.EMPTY;
    private Set<EndpointId> offlinePushEndpoints = Set.of();
    private Set<Integer> respondingParticipantIds = Set.of();
    private long nextHeartbeatTick;
    private long tickCount;
    private volatile Routes routes;

    RelayDirectory(int node, long processId, RelayEnvironment environment) {
        this.node = node;
        this.processId = processId;
        this.environment = environment;
        routes = Routes.createLocal(node, processId);
    }

    /** Unlike the other methods, it is thread-safe. */
    Routes getRoutes() {
        return routes;
    }

    /** Returns whether heartbeats pass in both directions between this node and a majority of sites. */
    boolean hasQuorum() {
        int siteMask = 1 << NodeIds.getSite(node);
        for (Map.Entry<Integer, Peer> peer : peers.entrySet()) {
            siteMask |= peer.getValue().hearsThisNode ? 1 << NodeIds.getSite(peer.getKey()) : 0;
        }
        return Integer.bitCount(siteMask) >= NodeIds.QUORUM_SIZE;
    }

    void onHeartbeat(int fromNode, ByteReader reader) {
        try {
            Heartbeat heartbeat = Heartbeat.parseFrom(reader.readBytes());
            Peer peer = peers.get(fromNode);
            if (peer == null || peer.processId != heartbeat.getProcessId()) {
                peer = new Peer(heartbeat.getProcessId());
                peers.put(fromNode, peer);
            }
            if (heartbeat.getNanoTime() < peer.lastNanoTime) {
                return;
            }
            peer.lastNanoTime = heartbeat.getNanoTime();
            peer.clockOffsetsNanos[peer.nextSampleIndex] = heartbeat.getNanoTime() - environment.getNanoTime();
            peer.nextSampleIndex = (peer.nextSampleIndex + 1) % CLOCK_SAMPLE_COUNT;
            peer.silentTickCount = 0;
            peer.settingsVersion = heartbeat.getSettingsVersion();
            peer.hearsThisNode = heartbeat.getHearsReceiver();
            if (!heartbeat.getState().equals(peer.stateBytes)) {
                peer.stateBytes = heartbeat.getState();
                peer.state = RelayState.parseFrom(peer.stateBytes);
            }
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException(
                    "invalid relay heartbeat from node=" + NodeIds.format(fromNode), exception);
        }
    }

    void onTick(RelayState state) {
        tickCount++;
        peers.values().removeIf(peer -> ++peer.silentTickCount > SILENCE_TIMEOUT_TICKS);
        if (!state.equals(ownState)) {
            ownState = state;
            ownStateBytes = state.toByteString();
            nextHeartbeatTick = tickCount;
        }
        if (tickCount >= nextHeartbeatTick) {
            nextHeartbeatTick = tickCount + HEARTBEAT_INTERVAL_TICKS;
            environment.listNodes().stream().filter(peer -> peer != node).forEach(this::sendHeartbeat);
        }
        updateRoutes();
    }

    private void sendHeartbeat(int peer) {
        var frame = new ByteWriter();
        frame.writeCode(FrameType.HEARTBEAT);
        frame.writeBytes(Heartbeat.newBuilder()
                .setProcessId(processId)
                .setNanoTime(environment.getNanoTime())
                .setHearsReceiver(peers.containsKey(peer))
                .setState(ownStateBytes)
                .setSettingsVersion(environment.getSettings().version())
                .build()
                .toByteArray());
        environment.sendToRelay(peer, frame.toByteArray());
    }

    private void updateRoutes() {
        Map<Integer, RelayState> states = new TreeMap<>(Map.of(node, ownState));
        Map<Integer, Routes.RelayClock> clocks = new HashMap<>(Map.of(node, new Routes.RelayClock(processId, 0)));
        peers.forEach((id, peer) -> {
            clocks.put(
                    id,
                    new Routes.RelayClock(
                            peer.processId,
                            Arrays.stream(peer.clockOffsetsNanos).max().orElseThrow()));
            peer.measureSettingsLag(environment.getSettings().version());
            if (peer.hearsThisNode && peer.settingsLagTickCount < MAX_SETTINGS_LAG_TICKS) {
                states.put(id, peer.state);
            }
        });
        states.values().removeIf(state -> !state.getServing());
        Routes indexed = routes;
        if (!states.equals(servingStates)) {
            servingStates = states;
            indexed = indexStates();
        }
        Set<EndpointId> offlineEndpoints = new HashSet<>();
        if (hasQuorum() && !states.isEmpty()) {
            Settings settings = environment.getSettings();
            offlineEndpoints.addAll(offlinePushEndpoints);
            absences.recordTick(settings, respondingParticipantIds, offlineEndpoints);
        } else {
            absences.clear();
        }
        routes = new Routes(
                node,
                indexed.servingNodesBySite(),
                clocks,
                indexed.streamsByParticipant(),
                indexed.unreachableNodesByEndpoint(),
                offlineEndpoints);
    }

    /** Returns routes without clocks and offline endpoints, and updates {@code offlinePushEndpoints} and {@code respondingParticipantIds}. */
    private Routes indexStates() {
        Map<Integer, List<Routes.StreamLocation>> streams = new HashMap<>();
        Map<EndpointId, Set<Integer>> unreachableNodes = new LinkedHashMap<>();
        Map<EndpointId, Integer> lastingSiteMasks = new HashMap<>();
        respondingParticipantIds = new HashSet<>();
        int servingSiteMask = 0;
        for (Map.Entry<Integer, RelayState> entry : servingStates.entrySet()) {
            int id = entry.getKey();
            int siteBit = 1 << NodeIds.getSite(id);
            servingSiteMask |= siteBit;
            for (OpenStream stream : entry.getValue().getStreamsList()) {
                streams.computeIfAbsent(stream.getParticipantId(), _ -> new ArrayList<>())
                        .add(new Routes.StreamLocation(id, stream.getOpenedMillis(), stream.getStalled()));
                if (!stream.getSilent()) {
                    respondingParticipantIds.add(stream.getParticipantId());
                }
            }
            for (UnreachableEndpoint unreachable : entry.getValue().getUnreachableEndpointsList()) {
                var endpoint =
                        new EndpointId(unreachable.getParticipantId(), ApprovalRole.CODES.get(unreachable.getRole()));
                unreachableNodes.computeIfAbsent(endpoint, _ -> new HashSet<>()).add(id);
                lastingSiteMasks.merge(
                        endpoint, unreachable.getLasting() ? siteBit : 0, (first, second) -> first | second);
            }
        }
        lastingSiteMasks.values().retainAll(Set.of(servingSiteMask));
        offlinePushEndpoints = lastingSiteMasks.keySet();
        List<List<Integer>> nodesBySite = IntStream.range(0, NodeIds.SITE_COUNT)
                .mapToObj(site -> servingStates.keySet().stream()
                        .filter(id -> NodeIds.getSite(id) == site)
                        .toList())
                .toList();
        return new Routes(node, nodesBySite, Map.of(), streams, unreachableNodes, Set.of());
    }
}
