package io.sagaledger.replica.machine;

/** How a request executes, and how it is admitted under load. */
public enum WorkClass {
    /** A write that starts work or adds state. It waits for the write window, and is refused in an overload. */
    NEW_WRITE,
    /** A write that finishes admitted work. It does not wait behind new writes, and is refused only in a flood of decisions. */
    DECISION,
    /** A write of the operator or of the cluster itself. */
    CONTROL_WRITE,
    /** A participant's read on one shard. */
    READ,
    /** A read on one shard that is not refused in an overload. */
    CONTROL_READ,
    /** A {@link CutRequest} of a participant. */
    CUT,
    /** A {@link CutRequest} that is not refused in an overload. */
    CONTROL_CUT;

    public boolean isWrite() {
        return this == NEW_WRITE || this == DECISION || this == CONTROL_WRITE;
    }
}
