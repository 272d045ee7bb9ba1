package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;

/** Adds the channels' commands to the owner's next log entry. */
public interface ChannelProposer {
    /** Returns false while the owner has too many bytes that it cannot propose or has not applied. */
    boolean canAddMessage();

    /** Adds the next message of the channel from {@code source}, and consumes {@code content}. */
    void addMessage(int source, long sequence, ByteReader content);

    void addCut(long cutNumber);

    void addChannelControl(ChannelControl control);
}
