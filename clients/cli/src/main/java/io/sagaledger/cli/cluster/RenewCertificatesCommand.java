package io.sagaledger.cli.cluster;

import io.sagaledger.cli.api.ConnectionOptions;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.server.config.AuthorityFiles;
import io.sagaledger.server.config.ClusterDirectory;
import io.sagaledger.server.config.NodeAddress;
import io.sagaledger.server.tls.TlsReloader;
import io.sagaledger.transport.CertificateAuthority;
import io.sagaledger.transport.Certificates;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes new TLS files into the cluster directory. A renewal needs no running node, so it also works after an expiry. */
@Command(
        name = "renew-certificates",
        description = "Write new keys and certificates, which nodes load without a restart, or change the authority.")
final class RenewCertificatesCommand implements Callable<Integer> {
    private static final Duration RELOAD_TIMEOUT = TlsReloader.POLL_INTERVAL.multipliedBy(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration AUTHORITY_WARNING_PERIOD = Duration.ofDays(365);

    enum AuthorityStep {
        ADD,
        SWITCH,
        RETIRE
    }

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "NODE", description = "Default: every node.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(
            names = "--days",
            paramLabel = "DAYS",
            description = "The validity, which ends with the authority's at the latest. Default: ${DEFAULT-VALUE}.")
    private int validityDays = (int) CertificateAuthority.DEFAULT_VALIDITY.toDays();

    @Option(
            names = "--authority",
            paramLabel = "STEP",
            description = "A step of changing the authority: add, then switch, then retire.")
    private @Nullable AuthorityStep authorityStep;

    @Option(names = "--force", description = "Do not check that every node has loaded the files of the previous step.")
    private boolean force;

    /** The fingerprints of the certificates that this run issued, by node id. */
    private final Map<String, String> issuedCertificates = new HashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        ClusterDirectory directory = new ClusterDirectory(connection.getClusterDirectory());
        List<NodeAddress> nodes = selectNodes(directory);
        AuthorityFiles files = directory.getAuthorityFiles();
        String nextStep = switch (authorityStep) {
            case null -> {
                issueCertificates(files, nodes);
                yield "";
            }
            case ADD -> {
                files.addNextAuthority();
                writeBundles(files, nodes);
                yield "Give the new ca.crt to every client, load balancer and Prometheus. Then run --authority switch.\n";
            }
            case SWITCH -> {
                switchAuthority(files);
                issueCertificates(files, nodes);
                yield "When every node has its new certificate, run --authority retire.\n";
            }
            case RETIRE -> {
                retireAuthorities(files);
                writeBundles(files, nodes);
                yield "Give the new ca.crt to every client, so that it stops trusting the old authority.\n";
            }
        };
        if (nodes.stream().allMatch(node -> directory.hasNodeData(node.node()))) {
            awaitReload(files.listFingerprints());
        } else {
            System.out.println("Move these files into each node's directory on its machine, owned by the node's user. "
                    + "'cluster certificates' shows what the nodes have loaded.");
        }
        System.out.print(nextStep);
        return 0;
    }

    private List<NodeAddress> selectNodes(ClusterDirectory directory) {
        if (!directory.usesTls()) {
            throw new IllegalArgumentException("the cluster does not use TLS");
        }
        if (validityDays < 1) {
            throw new IllegalArgumentException("--days=%d must be at least 1".formatted(validityDays));
        }
        if (authorityStep != null && !nodeIds.isEmpty()) {
            throw new IllegalArgumentException("--authority applies to every node, so it takes no NODE");
        }
        List<NodeAddress> members = directory.listMembers();
        return nodeIds.isEmpty()
                ? members
                : nodeIds.stream()
                        .map(id -> members.stream()
                                .filter(member -> member.node() == NodeIds.parse(id))
                                .findFirst()
                                .orElseThrow(() ->
                                        new IllegalArgumentException("node=%s is not in the cluster".formatted(id))))
                        .toList();
    }

    private void switchAuthority(AuthorityFiles files)
            throws IOException, InterruptedException, GeneralSecurityException {
        if (files.hasNextAuthority()) {
            String next =
                    Certificates.computeFingerprint(files.loadNextAuthority().getCertificate());
            checkEveryNode("trust authority=" + next, tls -> tls.authorities().contains(next));
            files.switchAuthority();
        } else if (files.listFingerprints().size() == 1) {
            throw new IllegalArgumentException("there is no new authority; run --authority add first");
        }
    }

    private void retireAuthorities(AuthorityFiles files)
            throws IOException, InterruptedException, GeneralSecurityException {
        if (files.hasNextAuthority()) {
            throw new IllegalArgumentException("the new authority does not issue yet; run --authority switch first");
        }
        String issuer = Certificates.computeFingerprint(files.loadAuthority().getCertificate());
        checkEveryNode("have a certificate of authority=" + issuer, tls -> issuer.equals(tls.issuer()));
        files.retireAuthorities();
    }

    private void checkEveryNode(String requirement, Predicate<ClusterApi.TlsState> condition)
            throws IOException, InterruptedException {
        if (force) {
            return;
        }
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            List<String> failingNodes =
                    CertificateReport.fetchReport(client).listFailingNodes((_, tls) -> condition.test(tls));
            if (!failingNodes.isEmpty()) {
                throw new IllegalArgumentException(
                        "nodes=%s do not answer or do not %s. Install the files of the previous step there, or cut them off with --force"
                                .formatted(failingNodes, requirement));
            }
        }
    }

    private void issueCertificates(AuthorityFiles files, List<NodeAddress> nodes)
            throws IOException, GeneralSecurityException {
        CertificateAuthority authority = files.loadAuthority();
        for (NodeAddress node : nodes) {
            X509Certificate certificate =
                    files.writeNodeFiles(authority, node.node(), node.host(), Duration.ofDays(validityDays));
            String nodeId = NodeIds.format(node.node());
            issuedCertificates.put(nodeId, Certificates.computeFingerprint(certificate));
            System.out.printf(
                    "Wrote ca.crt, node.crt and node.key in %s: certificate=%s expires=%s%n",
                    connection.getClusterDirectory().resolve(nodeId).normalize(),
                    issuedCertificates.get(nodeId),
                    certificate.getNotAfter().toInstant());
        }
        Instant authorityExpiry = authority.getCertificate().getNotAfter().toInstant();
        if (authorityExpiry.isBefore(Instant.now().plus(AUTHORITY_WARNING_PERIOD))) {
            System.err.printf(
                    "warning: the authority and all its certificates expire at %s; change it, starting with --authority add%n",
                    authorityExpiry);
        }
    }

    private static void writeBundles(AuthorityFiles files, List<NodeAddress> nodes) throws IOException {
        for (NodeAddress node : nodes) {
            System.out.println("Wrote ca.crt in " + files.writeNodeBundle(node.node()));
        }
    }

    /** For nodes that run from the cluster directory itself. A stopped node loads the files when it starts. */
    private void awaitReload(List<String> authorities) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RELOAD_TIMEOUT.toNanos();
        try (ClusterApi client = new ClusterApi(connection.createConfig())) {
            List<String> pendingNodes;
            do {
                Thread.sleep(POLL_INTERVAL);
                pendingNodes = CertificateReport.fetchReport(client)
                        .listFailingNodes((id, tls) -> tls.authorities().equals(authorities)
                                && tls.certificate().equals(issuedCertificates.getOrDefault(id, tls.certificate())))
                        .stream()
                        .filter(id -> nodeIds.isEmpty() || nodeIds.contains(id))
                        .toList();
            } while (!pendingNodes.isEmpty() && System.nanoTime() < deadlineNanos);
            System.out.println(
                    pendingNodes.isEmpty()
                            ? "The nodes have loaded the files."
                            : "nodes=%s have not loaded the files; see 'cluster certificates'."
                                    .formatted(pendingNodes));
        } catch (IOException exception) {
            System.out.println("Cannot check whether the nodes have loaded the files: " + exception.getMessage());
        }
    }
}
