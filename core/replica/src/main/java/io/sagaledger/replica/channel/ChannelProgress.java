package io.sagaledger.replica.channel;

/** What a replica knows of the commits of its shard's messages. */
@FunctionalInterface
public interface ChannelProgress {
    /**
     * Returns whether {@code destination} is known to have committed the message that got {@code sequence} when it was sent. If the channel
     * has resumed since, the answer concerns the messages that the resumption kept or repeated.
     */
    boolean isCommitted(int destination, long sequence);
}
