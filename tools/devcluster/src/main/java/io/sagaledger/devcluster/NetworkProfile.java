package io.sagaledger.devcluster;

import java.util.Arrays;
import java.util.Locale;

/** The delays that the link proxy adds between sites. */
public enum NetworkProfile {
    /** 20 to 80 ms one way. */
    WAN(1_000_000),
    /** 20 to 80 ms as round trips. */
    WAN_RTT(500_000),
    NONE(0);

    private static final int[][] DISTANCE_MILLIS = {
        {0, 20, 40, 60, 80}, {20, 0, 30, 50, 70}, {40, 30, 0, 30, 50}, {60, 50, 30, 0, 30}, {80, 70, 50, 30, 0}
    };

    private final long delayNanosPerMillisecond;

    NetworkProfile(long delayNanosPerMillisecond) {
        this.delayNanosPerMillisecond = delayNanosPerMillisecond;
    }

    public static NetworkProfile parse(String name) {
        return Arrays.stream(values())
                .filter(profile -> profile.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "network=%s is not one of %s".formatted(name, Arrays.toString(values()))));
    }

    /** Returns the one-way delay between two nodes, such as {@code s1n1} and {@code s2n1}. */
    long getDelayNanos(String fromNode, String toNode) {
        return DISTANCE_MILLIS[fromNode.charAt(1) - '1'][toNode.charAt(1) - '1'] * delayNanosPerMillisecond;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
