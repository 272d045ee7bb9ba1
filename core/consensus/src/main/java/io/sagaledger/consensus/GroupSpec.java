package io.sagaledger.consensus;

/**
 * A group that a node hosts.
 *
 * @param members the node id of each site's replica, indexed by site
 * @param checkpoint where the local state machine stands; {@link LogPosition#INITIAL} if its checkpoint is absent or
 *     damaged. It may be ahead of the log. If the log does not reach back to it, a snapshot is requested.
 */
public record GroupSpec(int group, int[] members, LogPosition checkpoint) {}
