package io.sagaledger.consensus;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/**
 * What storage found at startup, in order of increasing doubt. Storage must repeat a state other than {@link #INTACT} at every start
 * until one WAL sync has completed after {@link ConsensusNode#startGroups}; from then on the WAL itself records the pending recovery.
 */
public enum DiskState implements Coded {
    /** The WAL reaches the witness of its last sync, or the directory was just created by init or restore. */
    INTACT(0),
    /** The host rebooted, and the WAL reaches the disk witness. It is current unless both were rolled back together. */
    UNVERIFIED(3),
    /** The WAL is undamaged but there is no witness at all, so it may be an old copy. */
    UNWITNESSED(1),
    /** The WAL is absent, behind a witness or damaged. */
    LOST(2);

    static final CodeTable<DiskState> CODES = CodeTable.of(DiskState.class);

    private final int code;

    DiskState(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }
}
