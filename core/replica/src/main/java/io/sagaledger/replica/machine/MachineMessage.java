package io.sagaledger.replica.machine;

/** A decoded message from another shard. It may be a view, which is valid only while its log entry is being applied. */
public interface MachineMessage {}
