package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3ObjectStoreTest implements ObjectStoreContract {
    private static S3Server server;

    private final ObjectStore store = server.openStore("tests/" + UUID.randomUUID(), S3Server.ENVIRONMENT);

    @BeforeAll
    static void startServer(@TempDir Path directory) throws Exception {
        assumeTrue(S3Server.isInstalled() || System.getenv("CI") != null, "weed is not on the PATH");
        server = new S3Server(directory);
    }

    @AfterAll
    static void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @Override
    public ObjectStore getStore() {
        return store;
    }

    @Test
    void listsMoreKeysThanOneResponseHas() throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(32)) {
            IntStream.range(0, 1_005)
                    .forEach(index ->
                            executor.execute(() -> Uncheck.run(() -> store.putObject("many/" + index, new byte[0]))));
        }

        assertThat(store.listObjects("many/")).hasSize(1_005);
    }

    @Test
    void followsTheCredentialsFileAndReportsNoRefusalAsAMissingObject(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("credentials");
        String profile = "[default]\naws_access_key_id = test-key\naws_secret_access_key = ";
        try (ObjectStore fileStore = server.openStore("", Map.of("AWS_SHARED_CREDENTIALS_FILE", file.toString()))) {
            assertThatThrownBy(() -> fileStore.readObject("probe"))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("AWS_ACCESS_KEY_ID is not set");

            Files.writeString(file, profile + "outdated-secret");
            assertThatThrownBy(() -> fileStore.readObject("probe"))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("403");

            Files.writeString(file, profile + "test-secret");
            assertThat(fileStore.readObject("probe")).hasSize(1);
        }
    }

    /** The SDK ends a request by interrupting its thread, and a node uploads from the files that it serves. */
    @Test
    void leavesTheSourceFileOpenWhenAnUploadTimesOut(@TempDir Path directory) throws IOException {
        Thread uploader = Thread.currentThread();
        try (FileChannel file = FileChannel.open(Files.write(directory.resolve("history"), new byte[10]))) {
            InputStream content = new InputStream() {
                @Override
                public int read() throws IOException {
                    return read(new byte[1], 0, 1);
                }

                @Override
                public int read(byte[] target, int offset, int length) throws IOException {
                    uploader.interrupt();
                    return file.read(ByteBuffer.wrap(target, offset, length));
                }
            };
            assertThatThrownBy(() -> store.putObject("object", 10, () -> content))
                    .isInstanceOf(IOException.class);

            assertThat(file.isOpen()).isTrue();
        } finally {
            var _ = Thread.interrupted();
        }
    }

    @Test
    void refusesServerWithUntrustedCertificate() throws IOException {
        try (ObjectStore untrusting =
                new S3ObjectStore(S3Settings.parse(server.createUrl("https", ""), S3Server.ENVIRONMENT))) {
            assertThatThrownBy(() -> untrusting.readObject("probe"))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("PKIX");
        }
    }

    @Nested
    class OverTls implements ObjectStoreContract {
        private final ObjectStore tlsStore = server.openTlsStore("tests/" + UUID.randomUUID());

        @Override
        public ObjectStore getStore() {
            return tlsStore;
        }

        @AfterEach
        void closeStore() throws IOException {
            tlsStore.close();
        }
    }

    @Test
    void hasNoDefaultEndpoint() {
        assertThatThrownBy(() -> S3Settings.parse(URI.create("s3://ledger"), Map.of()))
                .hasMessageContaining("AWS_ENDPOINT_URL");
    }
}
