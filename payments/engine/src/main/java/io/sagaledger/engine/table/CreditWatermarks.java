package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.replica.machine.ChannelReconciler;
import java.util.Arrays;

/**
 * The last irrevocable credit that this shard has sent to each peer, and received from it. Such a credit has no open saga, and can have
 * waited in its channel for any time before a recovery. So only these tell from when a reconciliation must compare the histories.
 */
public final class CreditWatermarks {
    /** Exceeds the time from a generation to the repetition of its lost credits, unless their payer's shard is down for as long. */
    public static final long MAX_REPEAT_DELAY_MILLIS = 43_200_000;

    /** A reconciliation skips the last pause of this length between two credits to a peer, and scans a shorter one. */
    private static final long MIN_PAUSE_MILLIS = 3_600_000;

    /** Equals the sequence of no credit. */
    private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

    private static final int SENT_SEQUENCE = 0;
    private static final int SENT_MILLIS = 1;
    private static final int RECEIVED_SEQUENCE = 2;
    private static final int RECEIVED_MILLIS = 3;
    private static final int SEQUENCE_BEFORE_PAUSE = 4;
    private static final int PAUSE_END_MILLIS = 5;
    private static final int WIDTH = 6;

    /** The sequence of a credit's transfer, and the time at which the payer's shard settled it. Both are 0 before the first credit. */
    public record Watermark(long sequence, long settlementMillis) {
        public static Watermark readFrom(ByteReader reader) {
            return new Watermark(reader.readVarLong(), reader.readVarLong());
        }

        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(sequence);
            writer.writeVarLong(settlementMillis);
        }
    }

    private final MachineContext context;

    /** A row for each peer. The state hash has the credits from which they derive. */
    private final long[] rows;

    private long firstSentMillis;

    /** The earliest settlement among the credits that this shard has recently repeated or refused, and when it last did so. */
    private long firstRepairedMillis;

    private long lastRepairMillis;

    public CreditWatermarks(MachineContext context) {
        this.context = context;
        rows = new long[context.getSharding().shardCount() * WIDTH];
    }

    public void recordSentCredit(int peerShard, long sequence) {
        int row = peerShard * WIDTH;
        long timeMillis = context.getTimeMillis();
        if (timeMillis - rows[row + SENT_MILLIS] >= MIN_PAUSE_MILLIS) {
            rows[row + SEQUENCE_BEFORE_PAUSE] = rows[row + SENT_SEQUENCE];
            rows[row + PAUSE_END_MILLIS] = timeMillis;
            includeSentMillis(timeMillis);
        }
        rows[row + SENT_SEQUENCE] = sequence;
        rows[row + SENT_MILLIS] = timeMillis;
    }

    /** Records that this shard has lost a credit that it sent to {@code peerShard}, so that it does not know its last one. */
    public void recordForgottenCredit(int peerShard, long settlementMillis) {
        if (context.getRules().sendsIrrevocableCredits()) {
            rows[peerShard * WIDTH + SENT_SEQUENCE] = UNKNOWN_SEQUENCE;
            includeSentMillis(settlementMillis);
        }
    }

    private void includeSentMillis(long timeMillis) {
        firstSentMillis = firstSentMillis == 0 ? timeMillis : Math.min(firstSentMillis, timeMillis);
    }

    public void recordReceivedCredit(int peerShard, long sequence, long settlementMillis) {
        rows[peerShard * WIDTH + RECEIVED_SEQUENCE] = sequence;
        rows[peerShard * WIDTH + RECEIVED_MILLIS] = settlementMillis;
    }

    public Watermark getLastReceived(int peerShard) {
        return new Watermark(rows[peerShard * WIDTH + RECEIVED_SEQUENCE], rows[peerShard * WIDTH + RECEIVED_MILLIS]);
    }

    /** Returns a time at or before the first credit to {@code peerShard} that follows {@code received}, or the end of time if there is none. */
    public long findFirstMissingMillis(int peerShard, Watermark received) {
        int row = peerShard * WIDTH;
        if (rows[row + SENT_SEQUENCE] == received.sequence()) {
            return ChannelReconciler.END_OF_TIME;
        }
        return rows[row + SEQUENCE_BEFORE_PAUSE] == received.sequence()
                ? rows[row + PAUSE_END_MILLIS]
                : Math.max(firstSentMillis, received.settlementMillis());
    }

    /** Records that this shard has repeated or refused a credit. The payer's shard can lose that result, and the watermark passes it. */
    public void recordRepair(long settlementMillis) {
        if (context.getRules().sendsIrrevocableCredits()) {
            firstRepairedMillis = includeRecentRepairs(context.getTimeMillis(), settlementMillis);
            lastRepairMillis = context.getTimeMillis();
        }
    }

    /** Returns {@code startMillis}, or the earlier settlement of a credit that was repaired around {@code timeMillis} or later. */
    public long includeRecentRepairs(long timeMillis, long startMillis) {
        return lastRepairMillis > 0 && timeMillis <= lastRepairMillis + MAX_REPEAT_DELAY_MILLIS
                ? Math.min(startMillis, firstRepairedMillis)
                : startMillis;
    }

    public void writeTo(ByteWriter writer) {
        if (context.getRules().sendsIrrevocableCredits()) {
            Arrays.stream(rows).forEach(writer::writeVarLong);
            writer.writeVarLong(firstSentMillis);
            writer.writeVarLong(firstRepairedMillis);
            writer.writeVarLong(lastRepairMillis);
        }
    }

    public void restore(ByteReader reader) {
        if (context.getRules().sendsIrrevocableCredits()) {
            Arrays.setAll(rows, _ -> reader.readVarLong());
            firstSentMillis = reader.readVarLong();
            firstRepairedMillis = reader.readVarLong();
            lastRepairMillis = reader.readVarLong();
        }
    }
}
