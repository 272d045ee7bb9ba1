package io.sagaledger.simulator.network;

import io.sagaledger.consensus.NodeIds;
import java.util.List;
import java.util.stream.Stream;

/** One direction of the connection between two nodes. */
public record Link(int source, int destination) {
    /** Returns the links from each of {@code sources} to each of {@code destinations}. */
    public static List<Link> listOneWay(List<Integer> sources, List<Integer> destinations) {
        return sources.stream()
                .flatMap(source -> destinations.stream().map(destination -> new Link(source, destination)))
                .toList();
    }

    public static List<Link> listBothWays(List<Integer> left, List<Integer> right) {
        return Stream.concat(listOneWay(left, right).stream(), listOneWay(right, left).stream())
                .toList();
    }

    @Override
    public String toString() {
        return NodeIds.format(source) + ">" + NodeIds.format(destination);
    }
}
