package io.sagaledger.consensus;

/**
 * How far two clocks are ahead of the time on which a majority of the sites agrees.
 *
 * @param localErrorMillis this node's wall clock; negative if it is behind
 * @param logLeadMillis log time, which is ahead after a majority of the clocks was ahead and has been corrected
 */
public record ClockStatus(long localErrorMillis, long logLeadMillis) {}
