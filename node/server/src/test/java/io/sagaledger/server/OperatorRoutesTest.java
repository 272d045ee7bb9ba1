package io.sagaledger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import io.sagaledger.gateway.Gateway;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the authorization and responses of the routes that the server adds to the gateway against the OpenAPI file. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperatorRoutesTest {
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDialect(Dialects.getOpenApi30());

    private InProcessCluster cluster;
    private String participantToken;

    @BeforeAll
    @Timeout(120)
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = new InProcessCluster(directory);
        cluster.startAllNodes();
        cluster.callApi(0, "PUT", "/v1/participants/bank", "{}");
        participantToken = cluster.callApi(0, "POST", "/v1/participants/bank/tokens", "")
                .get("token")
                .asText();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void describesAddingMovingToAndRemovingNode() throws Exception {
        // The added node never answers, so the move to it stays in the map until it is cancelled.
        try (ServerSocket api = openSilentListener();
                ServerSocket peer = openSilentListener()) {
            String address = "{'host':'127.0.0.1','api_port':%d,'peer_port':%d}"
                    .formatted(api.getLocalPort(), peer.getLocalPort());
            callRoute("PUT", "/v1/cluster/nodes/{node}", address, "s1n2");
            assertThat(callRoute("GET", "/v1/cluster/plan", "").get("moves")).isNotEmpty();
            assertThat(callRoute("POST", "/v1/cluster/moves", "{'shard':1,'destination':'s1n2'}")
                            .get("moves"))
                    .hasSize(1);

            callRoute("POST", "/v1/cluster/moves", "{'shard':1,'destination':'s1n1'}");
            assertThat(callRoute("DELETE", "/v1/cluster/nodes/{node}", "", "s1n2")
                            .get("nodes"))
                    .hasSize(5);
        }
    }

    @Test
    void describesDrainsAndLocalState() throws Exception {
        assertThat(callRoute("PUT", "/v1/cluster/drains/{target}", "", "s5").findValuesAsText("drained"))
                .containsOnlyOnce("true");
        callRoute("DELETE", "/v1/cluster/drains/{target}", "", "s5");
        callRoute("GET", "/v1/cluster", "");
        callRoute("GET", "/v1/cluster/local", "");
        callRoute("POST", "/v1/cluster/finalize-upgrade", "");
        callRoute("GET", "/v1/cluster/local/recovery-plan", "");
        callRoute("POST", "/v1/cluster/local/force-recovery", "{'accept_data_loss':true}");
    }

    @Test
    void describesBackupSteps() throws Exception {
        assertThat(callRoute("GET", "/v1/backup", "").get("replicas")).isNotEmpty();
        callRoute("PUT", "/v1/backup/{cut}/{shard}", "", 1_000, 0);
        cluster.waitUntil(() -> callRoute("POST", "/v1/backup/{cut}/{shard}/capture", "", 1_000, 0)
                .get("captured")
                .asBoolean());
        callRoute("DELETE", "/v1/backup/{cut}/{shard}", "", 1_000, 0);
    }

    @ParameterizedTest
    @CsvSource({
        "PUT,/v1/cluster/drains/s9,400",
        "POST,/v1/cluster/local/force-recovery,400",
        "DELETE,/v1/cluster/nodes/s2n1,409",
        "PUT,/v1/backup/1/99,400"
    })
    void describesRefusal(String method, String path, int expectedStatus) throws Exception {
        HttpResponse<String> response = cluster.sendRequest(0, method, path, "");

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
        assertMatchesSchema("/components/schemas/Problem", new ObjectMapper().readTree(response.body()));
    }

    @ParameterizedTest
    @MethodSource("listOperatorRoutes")
    void requiresTheOperatorToken(String method, String path) throws Exception {
        assertThat(cluster.sendUntilDefinite(participantToken, 0, method, path, "")
                        .statusCode())
                .isEqualTo(403);
        assertThat(cluster.sendUntilDefinite("unknown", 0, method, path, "").statusCode())
                .isEqualTo(401);
    }

    static List<Arguments> listOperatorRoutes() throws IOException {
        List<Arguments> routes = new ArrayList<>(
                List.of(Arguments.of("GET", "/console/latency"), Arguments.of("GET", "/console/participants")));
        try (InputStream input = Gateway.class.getResourceAsStream("/openapi.yaml")) {
            for (var entry : new YAMLMapper().readTree(input).get("paths").properties()) {
                if (entry.getKey().matches("/v1/(backup|cluster).*")) {
                    String path = entry.getKey().replaceAll("\\{\\w+}", "1");
                    entry.getValue()
                            .fieldNames()
                            .forEachRemaining(
                                    method -> routes.add(Arguments.of(method.toUpperCase(Locale.ROOT), path)));
                }
            }
        }
        return routes;
    }

    /** Returns the body of a successful call, after checking it against the schema of {@code pathPattern}. */
    private JsonNode callRoute(String method, String pathPattern, String body, Object... pathParameters)
            throws Exception {
        String path = pathPattern.replaceAll("\\{\\w+}", "%s").formatted(pathParameters);
        JsonNode response = cluster.callApi(0, method, path, body);
        assertMatchesSchema(
                "/paths/%s/%s/responses/200/content/application~1json/schema"
                        .formatted(pathPattern.replace("/", "~1"), method.toLowerCase(Locale.ROOT)),
                response);
        return response;
    }

    private static void assertMatchesSchema(String jsonPointer, JsonNode value) {
        assertThat(SCHEMAS.getSchema(SchemaLocation.of("classpath:openapi.yaml#" + jsonPointer))
                        .validate(value))
                .as("schema violations of %s", value)
                .isEmpty();
    }

    private static ServerSocket openSilentListener() throws IOException {
        return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    }
}
