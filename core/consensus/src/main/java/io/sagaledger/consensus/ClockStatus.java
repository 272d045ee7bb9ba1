package io.sagaledger.consensus;

import java.util.OptionalLong;

/**
 * How far two clocks are ahead of the time on which a majority of the sites agrees.
 *
 * @param localErrorMillis this node's wall clock; negative if it is behind
 * @param logLeadMillis log time, which is ahead after a majority of the clocks was ahead and has been corrected
 * @param confirmedOffsetMillis the majority's wall time minus the monotonic clock, once three clocks have agreed
 */
public record ClockStatus(long localErrorMillis, long logLeadMillis, OptionalLong confirmedOffsetMillis) {
    public static final ClockStatus UNKNOWN = new ClockStatus(0, 0, OptionalLong.empty());
}
