package io.sagaledger.cli.demo;

import io.sagaledger.cli.api.ResultTables;
import io.sagaledger.client.Audit;
import io.sagaledger.client.ClientConfig;
import io.sagaledger.client.ClusterStatus;
import io.sagaledger.client.SagaledgerClient;
import io.sagaledger.client.SagaledgerException;
import io.sagaledger.client.Transfer;
import io.sagaledger.devcluster.ClusterOptions;
import io.sagaledger.devcluster.LocalCluster;
import io.sagaledger.devcluster.NetworkProfile;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;

/** The {@code demo} command. */
@Command(name = "demo", description = "Start five sites, kill one under load, and check every cent.")
public final class DemoCommand implements Callable<Integer> {
    private static final int SHARD_COUNT = 10;
    private static final int TRANSFERS_PER_SECOND = 200;
    private static final int PHASE_SECONDS = 6;
    private static final String KILLED_SITE = "s2";

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.out.println("Starting five sites, 20 to 80 ms apart, with one node each...");
        List<SagaledgerClient> clients = new ArrayList<>();
        try (LocalCluster cluster =
                LocalCluster.startTemporary(new ClusterOptions(1, SHARD_COUNT, NetworkProfile.WAN))) {
            ClientConfig config = cluster.readClusterFile().createClientConfig();
            List<URI> nodes = new ArrayList<>(config.nodes());
            while (clients.size() < nodes.size()) {
                clients.add(new SagaledgerClient(new ClientConfig(nodes, config.token())));
                Collections.rotate(nodes, -1);
            }
            DemoLoad load = new DemoLoad(clients);
            load.createAccounts();
            printSection(ResultTables.formatSites(clients.getFirst().getStatus().join()));
            runPhase(load);
            cluster.getFaults().killNodes(List.of(KILLED_SITE));
            printSection("Killed site %s with transfers in flight.".formatted(KILLED_SITE));
            runPhase(load);
            return checkResults(load, clients.getFirst()) ? 0 : 1;
        } catch (CompletionException exception) {
            throw toCommandFailure(exception);
        } finally {
            clients.forEach(SagaledgerClient::close);
        }
    }

    /** Returns the failure of a request as an exception that the command prints in one line. Rethrows any other {@code exception}. */
    static IOException toCommandFailure(CompletionException exception) {
        if (!(exception.getCause() instanceof SagaledgerException failure)) {
            throw exception;
        }
        String message = failure.isRetryable()
                ? "the demo's cluster did not complete a request in time, so the ledger was not checked."
                        + " Check that this host has free CPU time and memory for five nodes, and run the demo again."
                : "the demo's cluster refused a request, so the ledger was not checked.";
        return new IOException(message + " The request ended with " + failure.getMessage(), failure);
    }

    private static void runPhase(DemoLoad load) throws InterruptedException {
        for (int second = 0; second < PHASE_SECONDS; second++) {
            for (int count = 0; count < TRANSFERS_PER_SECOND; count++) {
                load.submitTransfer();
                Thread.sleep(1000 / TRANSFERS_PER_SECOND);
            }
            System.out.println(load.formatProgress());
        }
    }

    private static boolean checkResults(DemoLoad load, SagaledgerClient client) {
        List<Transfer> outcomes = load.awaitOutcomes();
        ClusterStatus status = client.getStatus().join();
        printSection(ResultTables.formatSites(status));
        outcomes.stream()
                .filter(DemoCommand::wasTakenOver)
                .findFirst()
                .ifPresent(transfer -> System.out.printf(
                        "A saga that %s began and another site finished:%n%s%n",
                        KILLED_SITE, ResultTables.formatTransfer(transfer)));
        Audit audit = client.getAudit(true).join();
        printSection(ResultTables.formatAudit(audit));

        long issued = DemoLoad.ACCOUNT_COUNT * DemoLoad.OPENING_BALANCE;
        Map<String, Boolean> checks = new LinkedHashMap<>();
        checks.put(
                "the surviving sites own all shards",
                status.shards().stream()
                                .filter(shard ->
                                        shard.owner() != null && !shard.owner().equals(KILLED_SITE))
                                .count()
                        == SHARD_COUNT);
        checks.put(
                "all %d sagas are terminal".formatted(outcomes.size()),
                audit.inFlight() == 0
                        && outcomes.stream()
                                .allMatch(transfer -> transfer.state() == Transfer.State.COMPLETED
                                        || transfer.state() == Transfer.State.COMPENSATED));
        checks.put("no acknowledged transfer is lost", load.checkAcknowledgedTransfers());
        checks.put("every balance matches the completed transfers", load.checkBalances());
        checks.put(
                "money is conserved",
                audit.currencies().equals(Map.of(DemoLoad.CURRENCY, new Audit.Totals(issued, issued, 0))));
        checks.forEach((name, passed) -> System.out.println((passed ? "PASS  " : "FAIL  ") + name));
        return !checks.containsValue(false);
    }

    private static boolean wasTakenOver(Transfer transfer) {
        return transfer.steps().getFirst().site().equals(KILLED_SITE)
                && !transfer.steps().getLast().site().equals(KILLED_SITE);
    }

    private static void printSection(String text) {
        System.out.printf("%n%s%n%n", text);
    }
}
