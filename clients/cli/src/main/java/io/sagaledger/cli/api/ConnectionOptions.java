package io.sagaledger.cli.api;

import io.sagaledger.client.ClientConfig;
import io.sagaledger.devcluster.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a command finds a cluster. */
public final class ConnectionOptions {
    private static final String TOKEN_VARIABLE = "SAGALEDGER_TOKEN";

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:SAGALEDGER_CLUSTER}",
            description = "A cluster.json file or its directory. Default: $$SAGALEDGER_CLUSTER.")
    private @Nullable Path clusterPath;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "Nodes in order of preference. $$SAGALEDGER_TOKEN replaces the operator token.")
    private List<URI> urls = new ArrayList<>();

    @Option(names = "--ca-certificate", paramLabel = "FILE", description = "The PEM certificate to trust.")
    private @Nullable Path caCertificate;

    @Option(
            names = "--retry-timeout-s",
            paramLabel = "SECONDS",
            description = "How long to retry. Default: ${DEFAULT-VALUE}.")
    private int retryTimeoutSeconds = 10;

    /** Returns the directory of the cluster.json file. */
    public Path getClusterDirectory() {
        if (clusterPath == null) {
            throw new IllegalArgumentException("Give --cluster with the directory that init wrote");
        }
        return Files.isDirectory(clusterPath) ? clusterPath : clusterPath.resolveSibling(".");
    }

    public ClientConfig createConfig() throws IOException {
        return createConfig(System.getenv(TOKEN_VARIABLE));
    }

    /** Returns the configuration with the token of cluster.json, if there is such a file. */
    public ClientConfig createInitialTokenConfig() throws IOException {
        return clusterPath == null ? createConfig() : createConfig(null);
    }

    private ClientConfig createConfig(@Nullable String token) throws IOException {
        if (token != null && token.isBlank()) {
            throw new IllegalArgumentException(
                    TOKEN_VARIABLE + " is empty. Set it to a token, or unset it to use the operator's");
        }
        ClientConfig base;
        if (clusterPath != null) {
            base = ClusterFile.readFrom(clusterPath).createClientConfig();
        } else if (token != null && !urls.isEmpty()) {
            base = new ClientConfig(urls, token);
        } else {
            throw new IllegalArgumentException("Give --cluster FILE, or --url with the token in " + TOKEN_VARIABLE);
        }
        var config = new ClientConfig(
                urls.isEmpty() ? base.nodes() : urls,
                token == null ? base.token() : token,
                Duration.ofSeconds(retryTimeoutSeconds),
                base.maxOutstanding(),
                base.sslContext());
        return caCertificate == null ? config : config.withCaCertificate(caCertificate);
    }
}
