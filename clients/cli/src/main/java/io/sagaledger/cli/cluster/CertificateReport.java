package io.sagaledger.cli.cluster;

import io.sagaledger.cli.api.Table;
import io.sagaledger.server.tls.TlsReloader;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The certificates that each node has loaded. */
record CertificateReport(List<Row> nodes) {
    /** {@code tls} is null if the node does not answer or has no TLS. */
    record Row(String id, ClusterApi.@Nullable TlsState tls) {}

    static CertificateReport fetchReport(ClusterApi client) throws IOException, InterruptedException {
        ClusterReport cluster = ClusterReport.fetchReport(client);
        return new CertificateReport(cluster.placement().nodes().stream()
                .map(node -> {
                    ClusterApi.LocalState state = cluster.states().get(node.id());
                    return new Row(node.id(), state == null ? null : state.tls());
                })
                .toList());
    }

    /** Returns the ids of the nodes whose state is unknown or does not satisfy {@code condition}. */
    List<String> listFailingNodes(BiPredicate<String, ClusterApi.TlsState> condition) {
        return nodes.stream()
                .filter(row -> row.tls() == null || !condition.test(row.id(), row.tls()))
                .map(Row::id)
                .toList();
    }

    boolean needsAction(Instant now) {
        Instant warningEnd = now.plus(TlsReloader.EXPIRY_WARNING_PERIOD);
        return !listFailingNodes((_, tls) -> tls.reloadError() == null
                        && Instant.parse(tls.expires()).isAfter(warningEnd))
                .isEmpty();
    }

    String formatText() {
        Table table = new Table("NODE", "CERTIFICATE", "EXPIRES", "ISSUER", "TRUSTS", "STATE");
        for (Row row : nodes) {
            ClusterApi.TlsState tls = row.tls();
            if (tls == null) {
                table.addRow(row.id(), "-", "-", "-", "-", "no answer over TLS");
            } else {
                table.addRow(
                        row.id(),
                        tls.certificate(),
                        tls.expires(),
                        tls.issuer() == null ? "untrusted" : tls.issuer(),
                        String.join(",", tls.authorities()),
                        tls.reloadError() == null ? "loaded" : "new files refused: " + tls.reloadError());
            }
        }
        return table.formatRows();
    }
}
