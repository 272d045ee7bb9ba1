package io.sagaledger.replica.worker;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/** The messages between shard workers. Each is addressed to one shard. */
public enum MessageType implements Coded {
    PING(1),
    PONG(2),
    /** From a router to a replica. */
    CALL(3),
    REPLY(4),
    /** Like {@link #CALL}, for the first attempt of a frequent request. */
    REQUEST_ROW(32),
    /** Like {@link #REPLY}, for a frequent response. */
    RESPONSE_ROW(33),
    /** A write, from the replica that will answer it to the owner. */
    FORWARD(5),
    /** The owner did not append a forwarded write. */
    REFUSAL(6),
    /** Asks the owner to log a cut number. For {@link #ALL_SHARDS}, it is the sender's {@link io.sagaledger.replica.CutClock}. */
    PROPOSE_CUT(7),
    STATE_HASH(8),
    /** A block of rows about the channels of two workers, which names its shards itself. */
    CHANNEL_ROWS(9),
    /** Asks the owner to log that a peer shard has started a generation. */
    PROPOSE_SUSPENSION(20),
    /** From a follower to its leader: how far the follower's state may grow. */
    CAPACITY(21),
    /** From a replica that applies late to the others: how old its latest entries were. */
    APPLY_LAG(34),
    /** From a follower to its leader: the follower reaches the archive. */
    UPLOAD_OFFER(24),
    /** From the owner to a follower, which uploads instead of it for a few seconds. */
    UPLOAD_GRANT(25),
    /** Asks the owner to log what a follower has uploaded. */
    PROPOSE_ARCHIVE_UPDATE(26),
    /** From a replica to the owner, after a {@link #FORWARD} may have been lost. */
    FORWARD_FENCE(15);

    /** Exceeds every shard number, so a node of release 0.5.0 ignores a message with this address. */
    public static final int ALL_SHARDS = Integer.MAX_VALUE;

    private static final CodeTable<MessageType> CODES = CodeTable.of(MessageType.class);

    private final int code;

    MessageType(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public static MessageType readFrom(ByteReader reader) {
        return reader.readCode(CODES);
    }
}
