package io.sagaledger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditExitCodeTest {
    @ParameterizedTest
    @CsvSource({"0,0", "2,3"})
    void failsWhileLossesRemainThatCancelInTheTotals(int lossCount, int expectedExitCode, @TempDir Path directory)
            throws IOException {
        byte[] audit = """
                {"currencies": {"EUR": {"issued": 100, "balances": 100, "open_holds": 0}}, "in_flight": 0,
                 "losses": {"count": %d, "missing_amounts": {}, "transfers": [], "gaps": []}}
                """.formatted(lossCount).getBytes(UTF_8);
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/v1/audit", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, audit.length);
                exchange.getResponseBody().write(audit);
            }
        });
        node.start();
        try {
            Files.writeString(directory.resolve("cluster.json"), """
                    {"operator_token": "token", "nodes": [{"url": "http://127.0.0.1:%d"}]}
                    """.formatted(
                            node.getAddress().getPort()));

            assertThat(CommandOutput.captureOutput(expectedExitCode, "audit", "--deep", "--cluster=" + directory))
                    .contains("Transfers that lost one side: " + lossCount);
        } finally {
            node.stop(0);
        }
    }
}
