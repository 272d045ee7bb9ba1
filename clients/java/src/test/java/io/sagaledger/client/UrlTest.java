package io.sagaledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class UrlTest {
    @ParameterizedTest
    @CsvSource({
        "http://127.0.0.1:%s, ''",
        "http://127.0.0.1:%s/, ''",
        "HTTP://LOCALHOST:%s, ''",
        "http://127.0.0.1:%s/Ledger, /Ledger",
        "http://127.0.0.1:%s/eu/ledger/, /eu/ledger",
        "http://127.0.0.1:%s/a%%2Fb/\u00e9, /a%2Fb/%C3%A9"
    })
    void keepsTheBasePath(String urlFormat, String expectedPrefix) throws IOException {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var client = createClient(urlFormat.formatted(node.getPort()))) {
            client.getTransfer("id").join();
            client.getAudit(true).join();
            assertThat(node.getRequests())
                    .extracting(request -> request.url().toString())
                    .containsExactly(expectedPrefix + "/v1/batch?steps=true", expectedPrefix + "/v1/audit?deep=true");
        }
    }

    @Test
    void connectsToAnIpv6Literal() throws IOException {
        InetAddress loopback = InetAddress.getAllByName("::1")[0];
        assumeTrue(NetworkInterface.getByInetAddress(loopback) != null, "the host has no IPv6 loopback address");
        try (var node = new MockNode(new InetSocketAddress(loopback, 0), request -> MockNode.COMPLETED);
                var client = createClient("http://[::1]:" + node.getPort() + "/ledger")) {
            assertThat(client.getTransfer("id").join().state()).isEqualTo(Transfer.State.COMPLETED);
        }
    }

    @ParameterizedTest
    @CsvSource({"'a b/c?d#e%f+', a%20b%2Fc%3Fd%23e%25f%2B", "., %2E", ".., %2E%2E", "a.b, a.b"})
    void encodesPathSegments(String name, String expectedSegment) throws IOException {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var client = node.createClient()) {
            client.createToken(name).join();
            assertThat(node.getRequests().remove().url())
                    .hasToString("/v1/participants/" + expectedSegment + "/tokens");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "localhost:7100",
                "ftp://localhost",
                "http://localhost?a=b",
                "http://localhost#a",
                "http://user:secret@localhost"
            })
    void rejectsInvalidBaseUrl(String url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ClientConfig(List.of(URI.create(url)), "token"))
                .withMessageContaining("localhost")
                .withMessageNotContaining("secret");
    }

    @Test
    void reportsAProxysErrorPageByItsStatus() throws IOException {
        try (var node = new MockNode(request -> new MockNode.Response(404, "<html>Not Found</html>"));
                var client = createClient(node.getUrl().toString())) {
            var failure = (SagaledgerException)
                    catchThrowable(client.createToken("bank")::join).getCause();
            assertThat(failure.getCode()).isEqualTo("http_404");
            assertThat(failure.isOutcomeUnknown()).isFalse();
        }
    }

    @Test
    void keepsAnUnpairedSurrogateDistinctFromAQuestionMark() throws IOException {
        try (var node = new MockNode(request -> MockNode.COMPLETED);
                var client = node.createClient()) {
            client.deposit(1, "key\ud800", 5).join();
            assertThat(node.getKeys()).containsExactly("key\ud800");
        }
    }

    private static SagaledgerClient createClient(String url) {
        return new SagaledgerClient(
                new ClientConfig(List.of(URI.create(url)), "token").withRetryTimeout(Duration.ofSeconds(20)));
    }
}
