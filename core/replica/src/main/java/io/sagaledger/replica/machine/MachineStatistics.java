package io.sagaledger.replica.machine;

import io.sagaledger.codec.ByteWriter;

/** The immutable counters of a state machine, which a replica reports in its status. */
public interface MachineStatistics {
    /** Describes the work that a new owner takes over, for the node's log. */
    String describeInheritedWork();

    void writeTo(ByteWriter writer);
}
