package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.placement.ClusterMap;
import io.sagaledger.placement.RebalancePlanner;
import io.sagaledger.replica.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves the shards off s1n2, against a mock of site 1 that uses the real planner and finishes each new move at once. */
@Timeout(120)
class NodeRemovalTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final ClusterMap MAP = ClusterMap.createInitial(Topology.createUniform(15, 3, 1), 3);
    private static final List<Integer> REMOVED_NODE_SHARDS = MAP.listShards(NodeIds.parse("s1n2"));
    private static final int COPIED_SHARD = 0;

    @TempDir
    private Path directory;

    /** Reserves the API port of the dead nodes and refuses connections. */
    private final Socket deadSocket = new Socket();

    private final Map<Integer, String> destinationsByShard = new ConcurrentHashMap<>();

    /** The number of further responses that list an unfinished copy of {@link #copiedShard} from s1n2. */
    private final AtomicInteger remainingCopyCount = new AtomicInteger();

    private final List<Integer> copyCountsAtRemoval = new CopyOnWriteArrayList<>();
    private volatile Set<String> deadNodes = Set.of();
    private volatile int copiedShard = COPIED_SHARD;
    private volatile int writeStatus = 200;
    private String otherUrls = "";

    private HttpServer server;

    @BeforeEach
    void createCluster() throws IOException {
        deadSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/cluster", this::serveRequest);
        server.start();
        assertThat(Main.executeCommand("init", "--directory=" + directory, "--nodes-per-site=3", "--shards=15"))
                .isZero();
    }

    @AfterEach
    void stopServer() throws IOException {
        server.stop(0);
        deadSocket.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"remove-node s1n2", "rebalance --exclude s1n2"})
    void movesNoShardToOrFromAnotherDeadNode(String command) {
        deadNodes = Set.of("s1n2", "s1n3");

        assertThat(runCommand(command)).isZero();

        assertThat(destinationsByShard.values()).containsOnly("s1n1");
        assertThat(destinationsByShard).containsOnlyKeys(REMOVED_NODE_SHARDS);
    }

    @Test
    void usesAllOtherNodesIfNoneAnswers() {
        deadNodes = Set.of("s1n1", "s1n3");

        assertThat(runCommand("remove-node s1n2")).isZero();

        assertThat(destinationsByShard.values()).containsOnly("s1n1", "s1n3");
    }

    @Test
    void waitsForTheCopyThatAnInterruptedCommandStarted() {
        remainingCopyCount.set(REMOVED_NODE_SHARDS.size() * 4);

        assertThat(runCommand("remove-node s1n2")).isZero();

        assertThat(copyCountsAtRemoval).containsExactly(0);
    }

    @Test
    void failsWithoutRemovingTheSourceIfTheDestinationOfItsCopyIsDead() {
        deadNodes = Set.of("s1n1");
        // The copy ends eventually, so that a command without a timeout fails this test instead of blocking it.
        remainingCopyCount.set(REMOVED_NODE_SHARDS.size() * 4);

        assertThat(runCommand("remove-node s1n2")).isEqualTo(4);

        assertThat(copyCountsAtRemoval).isEmpty();
        assertThat(destinationsByShard).containsExactly(Map.entry(COPIED_SHARD, "s1n1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"move-shard %d s1n1", "rebalance --exclude s1n2,s1n3"})
    void failsIfTheDestinationOfAMoveIsDead(String command) {
        deadNodes = Set.of("s1n1");
        copiedShard = REMOVED_NODE_SHARDS.getFirst();
        remainingCopyCount.set(REMOVED_NODE_SHARDS.size() * 8);

        assertThat(runCommand(command.replace("%d", Integer.toString(copiedShard))))
                .isEqualTo(4);
        assertThat(destinationsByShard).containsEntry(copiedShard, "s1n1");
        assertThat(remainingCopyCount).hasPositiveValue();
    }

    @Test
    void keepsWaitingForADestinationWithinTheRetryTimeout() {
        deadNodes = Set.of("s1n1");
        remainingCopyCount.set(REMOVED_NODE_SHARDS.size() * 4);

        assertThat(runCommand("remove-node s1n2", 100)).isZero();

        assertThat(copyCountsAtRemoval).containsExactly(0);
    }

    @Test
    void keepsWaitingIfOnlyALoadBalancerIsReachable() {
        deadNodes = Set.of("s1n1", "s1n2", "s1n3");
        remainingCopyCount.set(REMOVED_NODE_SHARDS.size() * 4);

        assertThat(runCommand("remove-node s1n2")).isZero();

        assertThat(copyCountsAtRemoval).containsExactly(0);
    }

    @Test
    void movesNoShardBackToADeadSource() {
        deadNodes = Set.of("s1n2");
        remainingCopyCount.set(Integer.MAX_VALUE);

        assertThat(runCommand("move-shard %d s1n2".formatted(COPIED_SHARD))).isEqualTo(1);

        assertThat(destinationsByShard).isEmpty();
    }

    /** The first node answers each write with {@code status}, or not at all for 0. The last node refuses connections. */
    @ParameterizedTest
    @CsvSource({
        "undrain s1n1, 504, 4",
        "undrain s1n1, 0, 4",
        "undrain s1n1, 503, 1",
        "move-shard 0 s1n1, 504, 4",
        "move-shard 0 s1n1, 409, 1",
        "add-node s1n4 --host=127.0.0.1 --api-port=7900, 504, 4",
        "finalize-upgrade, 504, 4"
    })
    void exitsWith1OnlyIfNoAttemptCanHaveChangedTheCluster(String command, int status, int expectedExitCode) {
        writeStatus = status;
        server.createContext("/readyz", this::serveRequest);
        otherUrls = ",http://127.0.0.1:" + deadSocket.getLocalPort();

        assertThat(runCommand(command)).isEqualTo(expectedExitCode);
    }

    private int runCommand(String command) {
        return runCommand(command, 0);
    }

    private int runCommand(String command, int retryTimeoutSeconds) {
        List<String> arguments = new ArrayList<>(List.of(("cluster " + command).split(" ")));
        arguments.addAll(List.of(
                "--cluster=" + directory,
                "--url=http://127.0.0.1:" + server.getAddress().getPort() + otherUrls,
                "--retry-timeout-s=" + retryTimeoutSeconds));
        return Main.executeCommand(arguments.toArray(String[]::new));
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            if (writeStatus != 200 && !exchange.getRequestMethod().equals("GET")) {
                if (writeStatus != 0) {
                    exchange.sendResponseHeaders(writeStatus, -1);
                }
                return;
            }
            Object body = switch (exchange.getRequestURI().getPath()) {
                case "/v1/cluster/local" ->
                    Map.of("recovering_shards", List.of(copiedShard), "blocked_shards", List.of());
                case "/v1/cluster/plan" -> createPlan(exchange.getRequestURI().getQuery());
                case "/v1/cluster/moves" -> {
                    JsonNode move = JSON.readTree(exchange.getRequestBody());
                    destinationsByShard.put(
                            move.get("shard").asInt(), move.get("destination").asText());
                    yield createPlacement();
                }
                case "/v1/cluster/nodes/s1n2" -> {
                    copyCountsAtRemoval.add(remainingCopyCount.get());
                    yield createPlacement();
                }
                default -> createPlacement();
            };
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(JSON.writeValueAsString(body).getBytes(UTF_8));
        }
    }

    private static Map<String, Object> createPlan(String query) {
        Set<Integer> excludedNodes = Stream.of(
                        query.substring("exclude=".length()).split(","))
                .map(NodeIds::parse)
                .collect(Collectors.toSet());
        return Map.of(
                "moves",
                RebalancePlanner.planMoves(MAP, excludedNodes).stream()
                        .map(move -> Map.of(
                                "shard", move.shard(),
                                "source", NodeIds.format(move.source()),
                                "destination", NodeIds.format(move.destination())))
                        .toList());
    }

    private Map<String, Object> createPlacement() {
        boolean copying = remainingCopyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
        Map<String, Object> copy =
                Map.of("shard", copiedShard, "source", "s1n2", "destination", "s1n1", "switched", true);
        return Map.of(
                "moves",
                copying ? List.of(copy) : List.of(),
                "nodes",
                Stream.of("s1n1", "s1n2", "s1n3").map(this::createNode).toList());
    }

    private Map<String, Object> createNode(String node) {
        List<Integer> shards = destinationsByShard.keySet().stream()
                .filter(shard -> node.equals(destinationsByShard.get(shard)))
                .toList();
        int apiPort = deadNodes.contains(node)
                ? deadSocket.getLocalPort()
                : server.getAddress().getPort();
        return Map.of("id", node, "host", "127.0.0.1", "api_port", apiPort, "shards", shards);
    }
}
