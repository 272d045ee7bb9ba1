package io.sagaledger.simulator.network;

import static io.sagaledger.simulator.runtime.Nanos.MICROSECOND;
import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.consensus.NodeIds;
import io.sagaledger.simulator.runtime.Randoms;
import io.sagaledger.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Carries frames between nodes. It loses, delays and reorders them, but never duplicates or corrupts one. */
public final class SimulatedNetwork {
    private static final long LOCAL_DELAY_NANOS = 100 * MICROSECOND;
    private static final long MIN_EXTRA_DELAY_NANOS = MILLISECOND;
    private static final long MAX_EXTRA_DELAY_NANOS = 4 * SECOND;
    private static final int JITTER_DIVISOR = 50;

    private static final class LinkState {
        final List<Runnable> heldDeliveries = new ArrayList<>();
        final BandwidthLimiter limiter;
        long delayNanos;
        long lastArrivalNanos;
        long lastDeliveryNanos;
        int cutCount;
        int holdCount;

        LinkState(Scheduler scheduler) {
            limiter = new BandwidthLimiter(scheduler);
        }
    }

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final int nodeCount;
    private final LinkState[] links;
    private double lossProbability;
    private double reorderProbability;
    private long lastReorderedArrivalNanos;

    public SimulatedNetwork(Scheduler scheduler, SplittableRandom random, int nodeCount, long maxSiteDelayNanos) {
        this.scheduler = scheduler;
        this.random = random;
        this.nodeCount = nodeCount;
        links = new LinkState[nodeCount * nodeCount];
        for (int index = 0; index < links.length; index++) {
            int distance = Math.abs(NodeIds.getSite(index / nodeCount) - NodeIds.getSite(index % nodeCount));
            links[index] = new LinkState(scheduler);
            links[index].delayNanos = LOCAL_DELAY_NANOS + maxSiteDelayNanos * distance / (NodeIds.SITE_COUNT - 1);
        }
    }

    /** Runs {@code delivery} when the frame arrives, if it does. */
    public void sendFrame(int source, int destination, int byteCount, Runnable delivery) {
        getState(source, destination)
                .limiter
                .enqueueFrame(byteCount, () -> sendHeartbeat(source, destination, delivery));
    }

    /** Like {@link #sendFrame}, but ahead of the frames that wait for a full link, as in the real transport. */
    public void sendHeartbeat(int source, int destination, Runnable delivery) {
        LinkState link = getState(source, destination);
        if (source == destination) {
            delivery.run();
        } else if (link.cutCount == 0 && random.nextDouble() >= lossProbability) {
            scheduleDelivery(link, delivery);
        }
    }

    /** Drops the frames on {@code targets} until the returned action runs. Cuts may overlap. */
    public Runnable cutLinks(List<Link> targets) {
        List<LinkState> states = getStates(targets);
        states.forEach(link -> link.cutCount++);
        return () -> states.forEach(link -> link.cutCount = Math.max(0, link.cutCount - 1));
    }

    /** Buffers the frames on {@code targets}, as TCP does during a short outage, until the returned action runs. */
    public Runnable holdLinks(List<Link> targets) {
        List<LinkState> states = getStates(targets);
        states.forEach(link -> link.holdCount++);
        return () -> states.forEach(link -> setHoldCount(link, Math.max(0, link.holdCount - 1)));
    }

    /** Limits each of {@code targets}, which must not include a node's link to itself, until the returned action runs. */
    public Runnable limitBandwidth(List<Link> targets, long bytesPerSecond) {
        List<LinkState> states = getStates(targets);
        states.forEach(link -> link.limiter.setLimit(bytesPerSecond));
        return () -> states.forEach(link -> link.limiter.removeLimit());
    }

    /** Returns the bytes of all frames so far on {@code link}, except heartbeats. */
    public long getOfferedBytes(Link link) {
        return getState(link.source(), link.destination()).limiter.getOfferedBytes();
    }

    public void setLossProbability(double probability) {
        lossProbability = probability;
    }

    /** Sets the fraction of frames that later frames overtake by up to several seconds. */
    public void setReorderProbability(double probability) {
        reorderProbability = probability;
    }

    /** Connects {@code nodes} with each other, and ends random loss and reordering everywhere. */
    public void connectNodes(List<Integer> nodes) {
        lossProbability = 0;
        reorderProbability = 0;
        for (LinkState link : getStates(Link.listOneWay(nodes, nodes))) {
            link.cutCount = 0;
            setHoldCount(link, 0);
            link.limiter.removeLimit();
        }
    }

    public long getLastReorderedArrivalNanos() {
        return lastReorderedArrivalNanos;
    }

    /** Returns the latest time since which {@code node} has received frames from enough sites to form a majority. */
    public long getLastMajorityContactNanos(int node) {
        long[] contactNanos = new long[NodeIds.SITE_COUNT];
        for (int source = 0; source < nodeCount; source++) {
            int site = NodeIds.getSite(source);
            contactNanos[site] = Math.max(contactNanos[site], getState(source, node).lastDeliveryNanos);
        }
        contactNanos[NodeIds.getSite(node)] = scheduler.getNowNanos();
        Arrays.sort(contactNanos);
        return contactNanos[NodeIds.SITE_COUNT - NodeIds.QUORUM_SIZE];
    }

    private void setHoldCount(LinkState link, int holdCount) {
        link.holdCount = holdCount;
        if (holdCount == 0) {
            link.heldDeliveries.forEach(delivery -> scheduleDelivery(link, delivery));
            link.heldDeliveries.clear();
        }
    }

    private void scheduleDelivery(LinkState link, Runnable delivery) {
        long nowNanos = scheduler.getNowNanos();
        long arrivalNanos =
                nowNanos + link.delayNanos + Randoms.generateDelayNanos(random, link.delayNanos / JITTER_DIVISOR);
        if (random.nextDouble() < reorderProbability) {
            arrivalNanos += Randoms.generateLogUniform(random, MIN_EXTRA_DELAY_NANOS, MAX_EXTRA_DELAY_NANOS);
            lastReorderedArrivalNanos = Math.max(lastReorderedArrivalNanos, arrivalNanos);
        } else {
            arrivalNanos = Math.max(arrivalNanos, link.lastArrivalNanos);
            link.lastArrivalNanos = arrivalNanos;
        }
        scheduler.scheduleTask(arrivalNanos - nowNanos, () -> deliverFrame(link, delivery));
    }

    private void deliverFrame(LinkState link, Runnable delivery) {
        if (link.holdCount > 0) {
            link.heldDeliveries.add(delivery);
        } else {
            link.lastDeliveryNanos = scheduler.getNowNanos();
            delivery.run();
        }
    }

    private LinkState getState(int source, int destination) {
        return links[source * nodeCount + destination];
    }

    private List<LinkState> getStates(List<Link> targets) {
        return targets.stream()
                .map(link -> getState(link.source(), link.destination()))
                .toList();
    }
}
