package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives the S3 store listings and credentials that a real server does not produce on request. */
class S3InputTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    S3InputTest() throws IOException {
        byte[] listing = Stream.of("nodes/", "nodes/0", "nodes/0~", "nodes/1")
                .map("<Contents><Key>%s</Key><Size>0</Size></Contents>"::formatted)
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"))
                .getBytes(StandardCharsets.UTF_8);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, listing.length);
            exchange.getResponseBody().write(listing);
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void listsOnlyKeysAndFillsItsPage() throws IOException {
        try (ObjectStore store = openStore(S3Server.ENVIRONMENT)) {
            assertThat(store.listObjects("nodes/", "", 2))
                    .map(ObjectStore.ObjectSummary::key)
                    .containsExactly("nodes/0", "nodes/1");
        }
    }

    @Test
    void reportsBlankCredentialsAsAFailedRequest() throws IOException {
        try (ObjectStore store = openStore(Map.of("AWS_ACCESS_KEY_ID", "", "AWS_SECRET_ACCESS_KEY", " "))) {
            assertThatThrownBy(() -> store.readObject("object"))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("lacks aws_access_key_id");
            assertThatThrownBy(() -> store.putObject("object", new byte[1])).isExactlyInstanceOf(IOException.class);
        }
    }

    @Test
    void reportsAnUncheckedExceptionOfTheClientAsAFailedRequest() throws IOException {
        try (ObjectStore store = openStore(Map.of("AWS_REGION", " "))) {
            assertThatThrownBy(() -> store.readObject("object")).isExactlyInstanceOf(IOException.class);
        }
    }

    /** The handler has the rule of a bucket with Object Lock. */
    @ParameterizedTest
    @CsvSource({"'', 1B2M2Y8AsgTpgAmY7PhCfg==", "abc, kAFQmDzST7DWlj99KOF/cg=="})
    void uploadsToABucketThatRequiresAChecksum(String content, String expectedChecksum) throws IOException {
        List<String> checksums = new CopyOnWriteArrayList<>();
        server.createContext("/ledger/object", exchange -> {
            exchange.getRequestBody().readAllBytes();
            checksums.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
            exchange.sendResponseHeaders(checksums.isEmpty() ? 400 : 200, -1);
            exchange.close();
        });

        try (ObjectStore store = openStore(S3Server.ENVIRONMENT)) {
            store.putObject("object", content.getBytes(StandardCharsets.UTF_8));
        }

        assertThat(checksums).containsExactly(expectedChecksum);
    }

    private ObjectStore openStore(Map<String, String> environment) {
        URI url = URI.create(
                "s3://ledger?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
        return new S3ObjectStore(S3Settings.parse(url, environment));
    }
}
