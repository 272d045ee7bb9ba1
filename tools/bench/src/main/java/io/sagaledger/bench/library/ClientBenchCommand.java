package io.sagaledger.bench.library;

import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.cluster.TargetCluster;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench-client} command. It takes a running cluster, so that its own process can be confined to a few cores. */
@Command(
        name = "bench-client",
        sortOptions = false,
        description =
                "Measures transfers and events through one Java client with default settings, and checks every answer.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:No violation",
            "1:A violation or a failed transfer",
            "2:Invalid options, or the run could not be completed"
        })
public final class ClientBenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--cluster",
            paramLabel = "PATH",
            required = true,
            description = "A cluster.json, or its directory.")
    private Path clusterFile;

    @Option(names = "--site", paramLabel = "SITE", description = "The client's own site (default: ${DEFAULT-VALUE}).")
    private String site = "s1";

    @Option(names = "--rate", paramLabel = "N", description = "Transfers per second (default: ${DEFAULT-VALUE}).")
    private int ratePerSecond = 100_000;

    @Option(names = "--warmup-s", paramLabel = "N", description = "Seconds of rising rate (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 30;

    @Option(names = "--duration-s", paramLabel = "N", description = "Measured seconds (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 30;

    @Option(names = "--accounts", paramLabel = "N", description = "Accounts to create (default: ${DEFAULT-VALUE}).")
    private int accountCount = 100_000;

    @Override
    public Integer call() throws InterruptedException {
        if (ratePerSecond < 1 || durationSeconds < 1 || warmupSeconds < 0 || accountCount < 2) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--rate and --duration-s must be at least 1, --warmup-s at least 0, and --accounts at least 2");
        }
        try (TargetCluster cluster = TargetCluster.openExisting(clusterFile)) {
            return runBenchmark(cluster.getAccess()) ? 0 : 1;
        } catch (IOException | IllegalArgumentException | SagaledgerException | CompletionException exception) {
            spec.commandLine().getErr().println("error: " + exception.getMessage());
            return 2;
        }
    }

    private boolean runBenchmark(ClusterAccess cluster) throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        // Each run has its own participant and account ids, so that runs can share a cluster.
        long firstAccountId = ThreadLocalRandom.current().nextLong(1L << 40, 1L << 50);
        String participant = "bench-client-" + firstAccountId;
        String token;
        try (OperatorApi operator = new OperatorApi(cluster)) {
            operator.checkReachable();
            token = operator.createParticipant(participant).token();
        }
        var accounts = new ClientAccounts(firstAccountId, accountCount);
        try (SagaledgerClient operator = openClient(cluster, cluster.getOperatorToken());
                SagaledgerClient client = openClient(cluster, token)) {
            accounts.createAccounts(operator, participant);
            String cursor = client.listEvents("now", 1).join().cursor();
            var load = new ClientLoad(client, accounts, output);
            load.runTransfers(ratePerSecond, warmupSeconds, durationSeconds);
            load.replayEvents(cursor);
            return load.checkResults();
        }
    }

    private SagaledgerClient openClient(ClusterAccess cluster, String token) {
        int siteIndex = cluster.getSiteIndex(site);
        List<URI> urls = cluster.getNodes().stream()
                .sorted(Comparator.comparingInt(node -> Math.abs(node.siteIndex() - siteIndex)))
                .map(Node::url)
                .toList();
        return new SagaledgerClient(new ClientConfig(urls, token).withSslContext(cluster.getJdkSslContext()));
    }
}
