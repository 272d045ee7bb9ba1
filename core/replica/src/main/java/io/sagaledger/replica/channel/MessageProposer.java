package io.sagaledger.replica.channel;

/** Adds channel messages to the owner's next log entry. */
@FunctionalInterface
public interface MessageProposer {
    /** Returns false if the next entry is full, or if the replica is not the owner. */
    boolean tryAddMessage(ChannelMessage message);
}
