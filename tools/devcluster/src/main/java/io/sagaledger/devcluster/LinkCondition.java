package io.sagaledger.devcluster;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the link proxy does to a link in addition to the delay of its {@link NetworkProfile}.
 *
 * @param lossPercent the share of packets that are lost
 * @param megabitsPerSecond the bandwidth, or 0 for no limit
 */
public record LinkCondition(double extraDelayMillis, double lossPercent, double megabitsPerSecond) {
    public static final LinkCondition NORMAL = new LinkCondition(0, 0, 0);

    private static final Pattern ACTION = Pattern.compile("(delay|loss|bandwidth)=([0-9]{1,6}(?:\\.[0-9]{1,6})?)");

    /** Applies {@code condition} to {@code links}, and the normal one to all others. */
    record Assignment(Set<Link> links, LinkCondition condition) {}

    public LinkCondition {
        if (lossPercent > 100) {
            throw new IllegalArgumentException("loss=%s must be a percentage from 0 to 100".formatted(lossPercent));
        }
    }

    /** Parses an action of {@code dev fault}, such as {@code loss=1.5}. Returns nothing for any other text. */
    public static Optional<LinkCondition> parseAction(String action) {
        Matcher matcher = ACTION.matcher(action);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        double value = Double.parseDouble(matcher.group(2));
        return Optional.of(
                switch (matcher.group(1)) {
                    case "delay" -> new LinkCondition(value, 0, 0);
                    case "loss" -> new LinkCondition(0, value, 0);
                    default -> new LinkCondition(0, 0, value);
                });
    }
}
