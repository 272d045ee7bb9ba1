package io.sagaledger.replica.machine;

/** The immutable cluster-wide settings, which a replica publishes to its node without interpreting them. */
public interface MachineSettings {
    long version();
}
