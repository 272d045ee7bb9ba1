package io.sagaledger.consensus;

/** The first byte of a WAL record. A new layout gets a new constant at the end. */
enum WalRecordType {
    /** One entry, which replaces any entries at or after its index. */
    ENTRY,
    /** The {@link HardState} of any number of groups, changed atomically. */
    HARD_STATES,
    /** Discards a group's entries and continues its log after a checkpoint. */
    LOG_RESET,
    GROUP_REMOVAL
}
