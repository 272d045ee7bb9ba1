package io.sagaledger.consensus;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** The first byte of a WAL record. A new layout gets a new code. */
enum WalRecordType implements Coded {
    /** One entry, which replaces any entries at or after its index. */
    ENTRY(0),
    /** The {@link HardState} of any number of groups, changed atomically. */
    HARD_STATES(1),
    /** Discards a group's entries and continues its log after a checkpoint. */
    LOG_RESET(2),
    GROUP_REMOVAL(3),
    /** The {@link CommitRecord} of any number of groups. */
    COMMIT_RECORDS(4),
    /** The {@link PlannedRecovery#id} under which the later records are written. Absent before the first forced recovery. */
    RECOVERY_ID(5);

    static final CodeTable<WalRecordType> CODES = CodeTable.of(WalRecordType.class);

    private final int code;

    WalRecordType(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }
}
