package io.sagaledger.bench.timing;

import io.sagaledger.bench.timing.TimeTable.NetworkLimit;
import java.util.List;
import java.util.stream.IntStream;

/** Computes the least latency of a transfer from the round trips between the sites, for clients and owners that are spread evenly. */
final class NetworkLimits {
    private final double[][] delayMillis;

    @FunctionalInterface
    private interface Route {
        double computeMillis(int client, int payer, int payee);
    }

    private NetworkLimits(double[][] delayMillis) {
        this.delayMillis = delayMillis;
    }

    /** Returns nothing if the round trip between two sites is unknown. */
    static List<NetworkLimit> computeLimits(List<NodeInterval> nodes, List<String> sites) {
        double[][] delayMillis = new double[sites.size()][sites.size()];
        for (int first = 0; first < sites.size(); first++) {
            for (int second = 0; second < first; second++) {
                double roundTripSeconds = Math.min(
                        findRoundTripSeconds(nodes, sites.get(first), sites.get(second)),
                        findRoundTripSeconds(nodes, sites.get(second), sites.get(first)));
                if (Double.isInfinite(roundTripSeconds)) {
                    return List.of();
                }
                delayMillis[first][second] = roundTripSeconds * 1000 / 2;
                delayMillis[second][first] = delayMillis[first][second];
            }
        }
        return new NetworkLimits(delayMillis).listLimits();
    }

    private static double findRoundTripSeconds(List<NodeInterval> nodes, String site, String peerSite) {
        return nodes.stream()
                .filter(interval -> interval.node().site().equals(site))
                .mapToDouble(interval -> interval.end()
                        .sumByLabel("site_round_trip_seconds", "peer_site")
                        .getOrDefault(peerSite, Double.POSITIVE_INFINITY))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private List<NetworkLimit> listLimits() {
        return List.of(
                summarizeRoutes("quorum_round_trip", (client, _, _) -> computeCommitMillis(client, client)),
                summarizeRoutes(
                        "two_commits",
                        (client, payer, payee) -> delayMillis[client][payer]
                                + computeCommitMillis(payer, payee)
                                + computeCommitMillis(payee, client)),
                summarizeRoutes(
                        "three_commits",
                        (client, payer, payee) -> delayMillis[client][payer]
                                + computeCommitMillis(payer, payee)
                                + computeCommitMillis(payee, payer)
                                + computeCommitMillis(payer, client)));
    }

    /** Returns when the site {@code observer} has an entry of the site {@code owner} and the acknowledgements of a majority. */
    private double computeCommitMillis(int owner, int observer) {
        double[] acknowledgementMillis = IntStream.range(0, delayMillis.length)
                .mapToDouble(voter -> delayMillis[owner][voter] + delayMillis[voter][observer])
                .sorted()
                .toArray();
        return Math.max(delayMillis[owner][observer], acknowledgementMillis[delayMillis.length / 2]);
    }

    private NetworkLimit summarizeRoutes(String name, Route route) {
        int siteCount = delayMillis.length;
        double[] millis = IntStream.range(0, siteCount * siteCount * siteCount)
                .mapToDouble(index -> route.computeMillis(
                        index % siteCount, index / siteCount % siteCount, index / siteCount / siteCount))
                .toArray();
        return new NetworkLimit(name, Statistics.selectQuantile(millis, 0.5), Statistics.selectQuantile(millis, 0.99));
    }
}
