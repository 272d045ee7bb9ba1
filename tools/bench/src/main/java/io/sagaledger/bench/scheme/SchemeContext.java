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
import java.util.SplittableRandom;

/** What all workers of {@code scheme} share. Thread-safe. */
record SchemeContext(
        SchemeConfig config,
        ClusterAccess cluster,
        List<OperatorApi.Credentials> credentialsByBank,
        List<Integer> homeSitesByBank,
        FaultScope faults,
        PaymentRecords records,
        LineChecker lines,
        ViolationLog violationLog) {
    private static final int MIN_POOL_SIZE = 12;

    /**
     * In connections per payment per second, about three times what a bank uses when the cluster meets its target. Without a limit, a slow
     * cluster causes so many TLS handshakes that the generator falls behind.
     */
    private static final double POOL_SIZE_PER_RATE = 1.5;

    String getToken(Bank bank) {
        return credentialsByBank.get(bank.index()).token();
    }

    /** Returns where a bank sends its payments and reads, if this generator sends {@code rate} payments per second for all banks. */
    Affinity getRequestAffinity(Bank bank, double rate) {
        int siteIndex = homeSitesByBank.get(bank.index());
        if (bank.protocol() == Protocol.HTTP2) {
            return new Affinity(siteIndex, List.of());
        }
        return new Affinity(
                siteIndex,
                getHomeAffinity(bank).nodes(),
                MIN_POOL_SIZE + (int) (POOL_SIZE_PER_RATE * rate * bank.share()));
    }

    Affinity getHomeAffinity(Bank bank) {
        return createAffinity(bank, homeSitesByBank.get(bank.index()));
    }

    /** Lists the nodes of the site first. Each bank has its own order, so that the banks of a failed node spread over the others. */
    Affinity createAffinity(Bank bank, int siteIndex) {
        List<Node> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, new SplittableRandom(bank.index()));
        nodes.sort(Comparator.comparing(node -> node.siteIndex() != siteIndex));
        return new Affinity(siteIndex, List.copyOf(nodes));
    }
}
