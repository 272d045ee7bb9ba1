package io.sagaledger.replica.channel;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;

/**
 * The rows that two workers exchange about their channels. A message row has the destination, the source, the sequence and the content. A
 * control row has the destination, the source, a sequence and an argument. {@link ChannelLink} encodes all of them.
 */
enum RowType implements Coded {
    /** A message for the destination's owner. */
    MESSAGE(1),
    /** A message that a follower of the destination passes on as {@link #RELAYED_MESSAGE}. */
    MESSAGE_TO_RELAY(2),
    RELAYED_MESSAGE(3),
    /** The last sequences that destination replicas have applied. */
    POSITION(4),
    /** From the source: the sequence is overdue. */
    PROBE(5),
    /** From a follower to its leader: the sequence is overdue, and the source's replica on the argument's node has it. */
    RELAY_OFFER(6),
    /** From the owner to a follower, which sends a {@link #RESEND_REQUEST} to the argument's node. */
    RELAY_REQUEST(7),
    /** To the source: the owner, in the argument's site, lacks the messages after the sequence. */
    RESEND_REQUEST(8),
    /** From the owner to a follower, which sends a {@link #RELAY_SUBSCRIPTION} to the source's replica in its site. */
    SUBSCRIPTION_REQUEST(9),
    /** To the source: relay, for a few seconds, the messages of all destinations whose owner is in the argument's site. */
    RELAY_SUBSCRIPTION(10),
    /** To the destination: report the positions, for a few seconds, to the sources in the argument's site too. */
    POSITION_SUBSCRIPTION(11),
    /** From a source of feature level 6 or higher: does the destination have a serving replica? See {@link AvailabilityMonitor}. */
    AVAILABILITY_QUERY(12),
    /** To that source: it has. */
    AVAILABILITY_REPORT(13);

    private static final CodeTable<RowType> CODES = CodeTable.of(RowType.class);

    private final int code;

    RowType(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    static RowType readFrom(ByteReader reader) {
        return reader.readCode(CODES);
    }
}
