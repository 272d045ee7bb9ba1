package io.sagaledger.replica;

/** The commands in the payload of a log entry. {@link EntryBuilder} writes them and {@link ShardState} applies them. */
enum CommandType {
    WRITE,
    /** A write whose key is in use. It changes nothing, and tells its replica when it can look up the original. */
    RETRY,
    CHANNEL_MESSAGE,
    EXPIRY,
    CANCEL_DELIVERED,
    CUT
}
