package io.sagaledger.replica.channel;

/** Adds the channels' commands to the owner's next log entry. */
public interface ChannelProposer {
    /** Returns false while the owner has too many bytes that it cannot propose or has not applied. */
    boolean canAddMessage();

    /** Adds the next message of a channel. */
    void addMessage(ChannelMessage message);

    void addCut(long cutNumber);

    void addChannelControl(ChannelControl control);
}
