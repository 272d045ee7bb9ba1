package io.sagaledger.devcluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the link proxy does to a link in addition to the delay of its {@link NetworkProfile}.
 *
 * @param lossPercent the share of packets that are lost
 * @param megabitsPerSecond the bandwidth, or 0 for no limit
 * @param maxDatagramBytes larger UDP packets are dropped without notice; 0 drops all
 * @param maxSegmentBytes the same for TCP packets
 * @param blocksOpenConnections whether the connections that are open when the condition starts deliver nothing
 */
public record LinkCondition(
        double extraDelayMillis,
        double lossPercent,
        double megabitsPerSecond,
        int maxDatagramBytes,
        int maxSegmentBytes,
        boolean blocksOpenConnections) {
    public static final String ACTIONS =
            "delay=MS, loss=PERCENT, bandwidth=MBIT_S, mtu=BYTES, udp-mtu=BYTES, tcp-mtu=BYTES, block-connections";

    private static final int NO_LIMIT = Integer.MAX_VALUE;

    public static final LinkCondition NORMAL = new LinkCondition(0, 0, 0);

    private static final Pattern SETTING =
            Pattern.compile("(delay|loss|bandwidth|mtu|udp-mtu|tcp-mtu)=([0-9]{1,6}(?:\\.[0-9]{1,6})?)");

    public LinkCondition(double extraDelayMillis, double lossPercent, double megabitsPerSecond) {
        this(extraDelayMillis, lossPercent, megabitsPerSecond, NO_LIMIT, NO_LIMIT, false);
    }

    /** Applies {@code condition} to {@code links}, and the normal one to all others. */
    record Assignment(Set<Link> links, LinkCondition condition) {}

    public LinkCondition {
        if (lossPercent > 100) {
            throw new IllegalArgumentException("loss=%s must be a percentage from 0 to 100".formatted(lossPercent));
        }
    }

    /** Parses one or more of {@link #ACTIONS}, such as {@code loss=1.5+udp-mtu=0}. Returns nothing for any other text. */
    public static Optional<LinkCondition> parseAction(String action) {
        Map<String, Double> values = new HashMap<>();
        boolean blocksOpenConnections = false;
        for (String part : action.split("\\+", -1)) {
            Matcher matcher = SETTING.matcher(part);
            if (matcher.matches()) {
                values.put(matcher.group(1), Double.valueOf(matcher.group(2)));
            } else if (part.equals("block-connections")) {
                blocksOpenConnections = true;
            } else {
                return Optional.empty();
            }
        }
        Double maxPacketBytes = values.getOrDefault("mtu", (double) NO_LIMIT);
        return Optional.of(new LinkCondition(
                values.getOrDefault("delay", 0.0),
                values.getOrDefault("loss", 0.0),
                values.getOrDefault("bandwidth", 0.0),
                values.getOrDefault("udp-mtu", maxPacketBytes).intValue(),
                values.getOrDefault("tcp-mtu", maxPacketBytes).intValue(),
                blocksOpenConnections));
    }
}
