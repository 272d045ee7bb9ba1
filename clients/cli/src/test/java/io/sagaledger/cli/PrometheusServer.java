package io.sagaledger.cli;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sagaledger.devcluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A Prometheus from the PATH that scrapes a local cluster with TLS, configured as in docs/monitoring.md. */
final class PrometheusServer implements AutoCloseable {
    private final Process process;
    private final ApiCaller api;

    PrometheusServer(LocalCluster cluster, String metricsToken) throws IOException {
        Path directory = cluster.getDirectory();
        Files.writeString(directory.resolve("metrics-token"), metricsToken);
        Files.copy(Path.of("../../deploy/alerts.yml"), directory.resolve("alerts.yml"));
        List<String> targets = cluster.getNodes().stream()
                .map(node -> '"' + node.url().getAuthority() + '"')
                .toList();
        Files.writeString(directory.resolve("prometheus.yml"), """
                global: {evaluation_interval: 1s}
                rule_files: [alerts.yml]
                scrape_configs:
                  - job_name: sagaledger
                    scrape_interval: 1s
                    scheme: https
                    tls_config: {ca_file: ca.crt}
                    authorization: {credentials_file: metrics-token}
                    static_configs:
                      - targets: %s
                """.formatted(targets));
        String address = "127.0.0.1:" + LoopbackPorts.reservePort();
        process = new ProcessBuilder(
                        Executables.findExecutable("prometheus").getPath(),
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=prometheus",
                        "--web.listen-address=" + address)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(cluster.getLogFile("prometheus").toFile())
                .start();
        api = new ApiCaller(List.of(URI.create("http://" + address)), "unused");
    }

    /** Returns the series of an instant query. */
    JsonNode runQuery(String query) throws Exception {
        return api.readJson("/api/v1/query?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8))
                .at("/data/result");
    }

    void waitForSeries(String query) {
        await(query)
                .atMost(Duration.ofMinutes(1))
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(() -> !runQuery(query).isEmpty());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
