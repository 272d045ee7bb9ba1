package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.netty.handler.codec.http.HttpMethod;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.settings.GetSettings;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Checks the roles against the whole table of operations. Each token's secret is the name of its role. */
class OperatorRoleTest extends GatewayTestBase {
    @BeforeEach
    void addTokens() {
        OperatorTokens tokens = OperatorTokens.INITIAL;
        for (OperatorRole role : OperatorRole.values()) {
            tokens = tokens.withToken(
                    10 + role.getCode(),
                    new OperatorTokens.Token("name", role, Tokens.hashToken(role.getApiName()), false));
        }
        backend.confirmedSettings = FakeBackend.createSettings(2, Map.of()).withOperatorTokens(tokens);
    }

    @ParameterizedTest
    @ValueSource(strings = {"viewer", "metrics"})
    void refusesEveryWriteRoute(String token) throws Exception {
        for (Operation operation : Operation.ALL) {
            if (isWrite(operation)) {
                assertThat(sendRequest(token, formatRoute(operation), "").status())
                        .as(formatRoute(operation))
                        .isEqualTo(403);
            }
        }
        assertThat(sendUnchecked(buildRequest(token, "POST /echo/csv", "a")).statusCode())
                .isEqualTo(403);
        assertThat(backend.requests).allMatch(GetSettings.class::isInstance);
    }

    @Test
    void refusesEveryWriteLineOfAViewer() throws Exception {
        List<Operation> writes = Operation.ALL.stream()
                .filter(operation -> isWrite(operation) && operation.route().batchName() != null)
                .toList();
        DuplexClient batch = openStream(false, "viewer", HttpMethod.POST, "/v1/batch");
        writes.forEach(write -> batch.writeJson("{'op':'" + write.route().batchName() + "'}\n"));
        batch.endRequest();

        assertThat(batch.countRemainingLines("forbidden")).isEqualTo(writes.size());
        assertThat(backend.requests).allMatch(GetSettings.class::isInstance);
    }

    @Test
    void permitsReadsToAViewerAndOnlyMetricsToTheMetricsRole() throws Exception {
        for (Operation operation : Operation.ALL) {
            assertThat(sendRequest("metrics", formatRoute(operation), "").status())
                    .as(formatRoute(operation))
                    .isEqualTo(403);
        }
        for (String route : List.of("POST /v1/batch", "GET /v1/events")) {
            assertThat(sendUnchecked(buildRequest("metrics", route, "")).statusCode())
                    .isEqualTo(403);
        }
        for (OperatorRole role : OperatorRole.values()) {
            assertThat(sendUnchecked(buildRequest(role.getApiName(), "GET /metrics", ""))
                            .statusCode())
                    .isEqualTo(200);
        }
        assertThat(sendRequest("viewer", "GET /v1/accounts/1", "").status()).isEqualTo(200);
        assertThat(sendRequest("viewer", "GET /v1/operators", "").body().findValuesAsText("role"))
                .containsExactly("admin", "admin", "viewer", "metrics");
        assertThat(sendRequest("admin", "POST /v1/accounts/1/deposits", "{'amount':5}")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void permitsAnAliasLookupToAViewer() throws Exception {
        backend.override = request ->
                request instanceof GetAlias ? new Response.Problem(ErrorCode.ALIAS_NOT_FOUND, "no such alias") : null;

        assertThat(sendRequest("viewer", "POST /v1/aliases/lookup", "{'type':'email','value':'a@example.com'}")
                        .status())
                .isEqualTo(404);
    }

    @Test
    void refusesARequestWhoseBodyArrivesAfterTheRevocation() throws Exception {
        try (Socket socket = sendRaw(
                "POST /echo/plain HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer admin\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n")) {
            var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            assertThat(response.readLine()).contains("100");
            assertThat(response.readLine()).isEmpty();
            backend.localSettings = FakeBackend.createSettings(3, Map.of());

            socket.getOutputStream().write("{}".getBytes(StandardCharsets.UTF_8));

            assertThat(response.readLine()).contains("401");
        }
    }

    @Test
    void refusesARouteWithoutQuorumIfAPeerKnowsTheRevocation() throws Exception {
        assertThat(sendUnchecked(buildRequest("admin", "POST /v1/deferred", "")).statusCode())
                .isEqualTo(200);
        backend.peerTokenExcerpt = Settings.EMPTY.withVersion(3);

        assertThat(sendUnchecked(buildRequest("admin", "POST /v1/deferred", "")).statusCode())
                .isEqualTo(401);
    }

    @Test
    @ExpectedToFail(value = "K11", withExceptions = MultipleFailuresError.class)
    void refusesARevokedTokenAtANodeThatHasNotAppliedTheRevocation() throws Exception {
        backend.localSettings = backend.confirmedSettings;
        backend.confirmedSettings = FakeBackend.createSettings(3, Map.of());

        int status = sendUnchecked(buildRequest("metrics", "GET /metrics", "")).statusCode();

        assertAll(() -> assertThat(status).isEqualTo(401));
    }

    private static boolean isWrite(Operation operation) {
        return operation.spec().workClass().isWrite()
                || !(operation.route().getMethod().equals("GET") || operation.hasType(GetAlias.class));
    }

    private static String formatRoute(Operation operation) {
        return operation.route().methodAndPath().replaceAll("\\{\\w+}", "1");
    }
}
