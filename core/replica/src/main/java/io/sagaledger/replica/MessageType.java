package io.sagaledger.replica;

/** The messages between shard workers. Each is addressed to one shard. */
enum MessageType {
    PING,
    PONG,
    /** From a router to a replica. */
    CALL,
    REPLY,
    /** A write, from the replica that will answer it to the owner. */
    FORWARD,
    /** The owner did not append a forwarded write. */
    REFUSAL,
    /** Asks the owner to log a cut number. */
    PROPOSE_CUT,
    STATE_HASH,
    /** From a source replica to a destination replica. */
    CHANNEL_MESSAGE,
    /** Asks a destination replica for {@link #CHANNEL_POSITION}. */
    CHANNEL_PROBE,
    CHANNEL_POSITION,
    /** From a destination follower to its leader: a message that it holds is still not in the log. */
    RELAY_OFFER,
    RELAY_REQUEST,
    RELAYED_MESSAGE
}
