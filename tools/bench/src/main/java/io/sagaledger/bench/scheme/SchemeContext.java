package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.Affinity;
import io.sagaledger.bench.client.Protocol;
import io.sagaledger.bench.cluster.ClusterAccess;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.cluster.OperatorApi;
import io.sagaledger.bench.metrics.ViolationLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** What all workers of {@code scheme} share. Thread-safe. */
record SchemeContext(
        SchemeConfig config,
        ClusterAccess cluster,
        Map<Integer, OperatorApi.Credentials> credentialsByBank,
        List<Integer> homeSitesByBank,
        FaultScope faults,
        PaymentRecords records,
        LineChecker lines,
        ReceiptSender receipts,
        ViolationLog violationLog) {
    private static final int MIN_POOL_SIZE = 12;

    /**
     * In connections per payment per second, about three times what a bank uses when the cluster meets its target. Without a limit, a slow
     * cluster causes so many TLS handshakes that the generator falls behind.
     */
    private static final double POOL_SIZE_PER_RATE = 1.5;

    /** This generator must have a role in {@code bank}. */
    OperatorApi.Credentials getCredentials(Bank bank) {
        return Objects.requireNonNull(credentialsByBank.get(bank.index()));
    }

    String getToken(Bank bank) {
        return getCredentials(bank).token();
    }

    /** Returns where a bank sends its payments and reads, if all generators send {@code rate} payments per second. */
    Affinity getRequestAffinity(Bank bank, double rate) {
        int siteIndex = homeSitesByBank.get(bank.index());
        if (bank.protocol() == Protocol.HTTP2) {
            return new Affinity(siteIndex, List.of());
        }
        return new Affinity(
                siteIndex,
                getHomeAffinity(bank, 0).nodes(),
                MIN_POOL_SIZE + (int) (POOL_SIZE_PER_RATE * rate * bank.share()));
    }

    Affinity getHomeAffinity(Bank bank, int part) {
        return createAffinity(bank, homeSitesByBank.get(bank.index()), part);
    }

    /** Lists the nodes of the site first. Each bank has its own order, so that the banks of a failed node spread over the others. Consecutive parts of a bank start at different nodes. */
    Affinity createAffinity(Bank bank, int siteIndex, int part) {
        List<Node> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, new SplittableRandom(bank.index()));
        nodes.sort(Comparator.comparing(node -> node.siteIndex() != siteIndex));
        Collections.rotate(nodes.subList(0, cluster.getSites().get(siteIndex).size()), -part);
        return new Affinity(siteIndex, List.copyOf(nodes));
    }
}
