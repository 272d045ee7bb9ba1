package io.sagaledger.devcluster;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The state of every link that has had traffic or a fault. Thread-safe. */
final class ProxiedLinks {
    private final NetworkProfile network;
    private final Map<Link, ProxiedLink> links = new ConcurrentHashMap<>();

    ProxiedLinks(NetworkProfile network) {
        this.network = network;
    }

    ProxiedLink getLink(Link link) {
        return links.computeIfAbsent(link, _ -> new ProxiedLink(network.getDelayNanos(link.from(), link.to())));
    }

    synchronized void setCutLinks(Set<Link> cutLinks) {
        cutLinks.forEach(this::getLink);
        links.forEach((link, state) -> state.setCut(cutLinks.contains(link)));
    }

    synchronized void assignCondition(LinkCondition.Assignment assignment) {
        assignment.links().forEach(this::getLink);
        links.forEach((link, state) ->
                state.setCondition(assignment.links().contains(link) ? assignment.condition() : LinkCondition.NORMAL));
    }
}
