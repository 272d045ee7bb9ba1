package io.sagaledger.replica.machine;

/**
 * A message whose effect its sender has recorded as done. No output that {@link DisclosureRules implies} it leaves a replica before the
 * destination has committed it.
 */
public interface IrrevocableMessage extends MachineMessage {
    /** Identifies the part of the sender's state that shows the effect. */
    long getEntityKey();

    /** Distinguishes the messages of one entity. */
    long getOperationKey();
}
