package io.sagaledger.consensus;

/** The follower's side of the lease: it withholds its vote while a leader may still count on its support. */
final class FollowerLease {
    private final RaftState state;
    private final NodeTime time;

    private int leaderSite = NodeIds.NONE;
    private long supportedTerm;
    private long lastContactNanos;
    private long releasedTerm;
    private long unknownSupportNanos;

    FollowerLease(RaftState state) {
        this.state = state;
        this.time = state.node.time;
        assumeUnknownSupport();
    }

    /** Support is not persisted, so an earlier process or incarnation may have renewed any lease until now. */
    void assumeUnknownSupport() {
        unknownSupportNanos = time.getNanos();
    }

    int getLeaderSite() {
        return leaderSite;
    }

    void startSupport(int site) {
        leaderSite = site;
        supportedTerm = state.getTerm();
    }

    void endSupport() {
        lastContactNanos = getContactNanos();
        leaderSite = NodeIds.NONE;
    }

    /** Returns when the latest frame of a supported leader arrived. */
    long getContactNanos() {
        return leaderSite == NodeIds.NONE
                ? lastContactNanos
                : state.members.getLink(leaderSite).getReceiveNanos();
    }

    boolean hasConnectedLeader() {
        return leaderSite != NodeIds.NONE && state.members.isConnected(leaderSite);
    }

    long getReleasedTerm() {
        return releasedTerm;
    }

    /** Records that the leader of {@code term} resigned. Its election already implied the end of earlier leases. */
    void releaseTerm(long term) {
        releasedTerm = Math.max(releasedTerm, term);
    }

    boolean isVoteAllowed() {
        return time.hasElapsed(unknownSupportNanos, Timeouts.FAILURE_NANOS)
                && (supportedTerm <= releasedTerm || time.hasElapsed(getContactNanos(), Timeouts.FAILURE_NANOS));
    }
}
