package io.sagaledger.consensus;

/**
 * What storage found at startup. Storage must repeat a disk state other than {@link #INTACT} at every start until one WAL
 * sync has completed after {@link ConsensusNode#startGroups}; from then on the WAL itself records the pending recovery.
 */
public enum DiskState {
    /** The WAL reaches its witness, or the directory was just created by init or restore. */
    INTACT,
    /** The WAL is undamaged but there is no witness, so it may be an old copy. */
    REBOOTED,
    /** The WAL is absent, behind its witness or damaged. */
    LOST
}
