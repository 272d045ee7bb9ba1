package io.sagaledger.engine.reconciliation;

/** Follows the reconciliation of this shard with the other account shards. */
public interface ChannelListener {
    /** Runs after the unapplied messages from and to {@code peerShard} were discarded. */
    void onChannelReset(int peerShard);

    /** Runs last at each resumption, whether or not anything was lost. */
    void onResumption();
}
