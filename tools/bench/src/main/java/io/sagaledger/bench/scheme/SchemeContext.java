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
    String getToken(Bank bank) {
        return credentialsByBank.get(bank.index()).token();
    }

    /** Returns where a bank sends its payments and reads. */
    Affinity getRequestAffinity(Bank bank) {
        return bank.protocol() == Protocol.HTTP1
                ? getHomeAffinity(bank)
                : new Affinity(homeSitesByBank.get(bank.index()), List.of());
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
