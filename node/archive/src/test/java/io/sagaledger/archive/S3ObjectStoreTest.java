package io.sagaledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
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
        for (int index = 0; index < 1_005; index++) {
            store.putObject("many/" + index, new byte[0]);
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

    @Test
    void hasNoDefaultEndpoint() {
        assertThatThrownBy(() -> S3Settings.parse(URI.create("s3://ledger"), Map.of()))
                .hasMessageContaining("AWS_ENDPOINT_URL");
    }
}
