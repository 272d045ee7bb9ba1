package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeepAliveTest extends GatewayTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsBlankLinesOnlyInStreamsThatRequestThem(boolean http2) throws Exception {
        DuplexClient plainBatch = openStream(http2, FakeBackend.OPERATOR_TOKEN, HttpMethod.POST, "/v1/batch");
        DuplexClient batch = openWithKeepAlive(http2, HttpMethod.POST, "/v1/batch");
        DuplexClient events = openWithKeepAlive(http2, HttpMethod.GET, "/v1/events");

        assertThat(events.readRawLine()).contains("cursor");
        for (int count = 0; count < 3; count++) {
            assertThat(batch.readRawLine()).isEqualTo("\n");
            assertThat(events.readRawLine()).isEqualTo("\n");
        }
        plainBatch.endRequest();
        assertThat(plainBatch.countRemainingLines("\n")).isZero();
    }

    private DuplexClient openWithKeepAlive(boolean http2, HttpMethod method, String uri) {
        HttpRequest request = DuplexClient.createRequest(method, uri, FakeBackend.OPERATOR_TOKEN);
        request.headers().set("Sagaledger-Keep-Alive", "?1");
        return new DuplexClient(clientLoops, gateway.getAddress(), http2, request);
    }
}
