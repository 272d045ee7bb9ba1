package io.sagaledger.replica.log;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/**
 * The commands of a log entry. Each is a code, a varint length and a body. Codes start at {@link #MIN_CODE}, because an entry whose first
 * byte is lower belongs to feature level 1.
 */
enum CommandType implements Coded {
    /** The level. */
    ACTIVATE_FEATURE_LEVEL(16),
    /** Only level 2 writes it. Per message: the source shard, the low byte of the sequence, the length and the content. */
    CHANNEL_MESSAGES(17),
    /** Only level 2 writes it. The origin site and its first request id, then a principal and a request for each consecutive id. */
    WRITES(18),
    /** The origin site and its request id. */
    RETRY(19),
    /** The epoch and the greatest number of timers to fire. */
    TIMERS(20),
    /** The cut number. */
    CUT(21),
    /** A {@link MessageBlock}. */
    MESSAGE_BLOCK(22),
    /** A {@link WriteBlock}. */
    WRITE_BLOCK(23),
    /** What {@link io.sagaledger.replica.ShardStore#applyArchiveUpdate} reads. */
    ARCHIVE_UPDATE(26),
    /** One {@link io.sagaledger.replica.channel.ChannelControl}. */
    CHANNEL_CONTROL(30),
    /** No body. The only command of the first entry of a generation that an operator has forced. */
    FORCED_GENERATION(40);

    static final int MIN_CODE = 16;

    private static final CodeTable<CommandType> CODES = CodeTable.of(CommandType.class);

    private final int code;

    CommandType(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    static CommandType readFrom(ByteReader reader) {
        return reader.readCode(CODES);
    }
}
