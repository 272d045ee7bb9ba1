package io.sagaledger.engine.saga;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.codec.Row;
import io.sagaledger.engine.history.TransferRow;
import io.sagaledger.ledger.table.SlotTable;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds sagas by account and participant without reading the rows of others. Each indexed slot has a tag of four 16-bit hashes, and each
 * participant a count per block of slots, so a scan skips the blocks without a saga of its participant. It follows from the rows, so no
 * snapshot has it.
 */
final class PartyIndex {
    private static final int BLOCK_SIZE = 256;

    /** The cost of reading a row, in tags. */
    private static final int ROW_COST = 64;

    private static final int PAYER_SHIFT = 0;
    private static final int PAYEE_SHIFT = 16;
    private static final int PAYER_PARTICIPANT_SHIFT = 32;
    private static final int PAYEE_PARTICIPANT_SHIFT = 48;
    private static final char[] NO_COUNTS = {};

    private final SlotTable rows;

    /** {@link PartyFilter#ANY} counts every saga. */
    private final IntObjectHashMap<char[]> blockCountsByParticipantId = new IntObjectHashMap<>();

    /** The tag of a slot that is not indexed is 0, and an empty block is null. */
    private long[] @Nullable [] tagsByBlock = new long[0][];

    PartyIndex(SlotTable rows) {
        this.rows = rows;
    }

    /** Indexes the parties that the row in {@code slot} has now. */
    void add(int slot) {
        Row row = rows.get(slot);
        int block = slot / BLOCK_SIZE;
        if (block >= tagsByBlock.length) {
            tagsByBlock = Arrays.copyOf(tagsByBlock, 2 * block + 1);
        }
        long[] tags = tagsByBlock[block];
        if (tags == null) {
            tags = new long[BLOCK_SIZE];
            tagsByBlock[block] = tags;
        }
        tags[slot % BLOCK_SIZE] = ((long) hashId(TransferRow.PAYER.get(row)) << PAYER_SHIFT)
                | ((long) hashId(TransferRow.PAYEE.get(row)) << PAYEE_SHIFT)
                | ((long) hashId(SagaRow.getPayerParticipantId(row)) << PAYER_PARTICIPANT_SHIFT)
                | ((long) hashId(SagaRow.getPayeeParticipantId(row)) << PAYEE_PARTICIPANT_SHIFT);
        countRow(row, block, 1);
    }

    /** The row in {@code slot} must still have the parties with which it was added. */
    void remove(int slot) {
        int block = slot / BLOCK_SIZE;
        getTags(block)[slot % BLOCK_SIZE] = 0;
        if (countRow(rows.get(slot), block, -1) == 0) {
            tagsByBlock[block] = null;
        }
    }

    /**
     * Passes the matching slots from {@code firstSlot}, in ascending order, to {@code visitor}, which may remove its slot.
     *
     * @param maxCost about how many tags to read
     * @return the slot for which {@code visitor} returned false, or at which {@code maxCost} was reached, or else 0
     */
    int scanSlots(int firstSlot, PartyFilter filter, long maxCost, IntPredicate visitor) {
        char[] counts = blockCountsByParticipantId.getOrDefault(filter.participantId(), NO_COUNTS);
        char accountHash = filter.account() == PartyFilter.ANY ? 0 : hashId(filter.account());
        char participantHash = filter.participantId() == PartyFilter.ANY ? 0 : hashId(filter.participantId());
        // Comparing the payer's hash twice needs no branch.
        int payeeShift = filter.includesPayee() ? PAYEE_SHIFT : PAYER_SHIFT;
        long cost = 0;
        for (int block = firstSlot / BLOCK_SIZE; block < counts.length; block++) {
            if (counts[block] == 0) {
                continue;
            }
            if (cost >= maxCost) {
                return block * BLOCK_SIZE;
            }
            cost += BLOCK_SIZE;
            long[] tags = getTags(block);
            for (int offset = Math.max(0, firstSlot - block * BLOCK_SIZE); offset < BLOCK_SIZE; offset++) {
                long tag = tags[offset];
                if (hasHash(tag, payeeShift, accountHash)
                        && hasHash(tag >>> PAYER_PARTICIPANT_SHIFT, payeeShift, participantHash)
                        && tag != 0) {
                    int slot = block * BLOCK_SIZE + offset;
                    cost += ROW_COST;
                    if (filter.matchesRow(rows.get(slot)) && !visitor.test(slot)) {
                        return slot;
                    }
                }
            }
        }
        return SlotTable.NO_SLOT;
    }

    private long[] getTags(int block) {
        return Objects.requireNonNull(tagsByBlock[block]);
    }

    /** A {@code hash} of 0 matches every tag. */
    private static boolean hasHash(long tag, int payeeShift, char hash) {
        return hash == 0 || (char) tag == hash || (char) (tag >>> payeeShift) == hash;
    }

    /** Returns the new number of sagas in {@code block}. */
    private int countRow(Row row, int block, int delta) {
        int payerParticipantId = SagaRow.getPayerParticipantId(row);
        int payeeParticipantId = SagaRow.getPayeeParticipantId(row);
        if (payerParticipantId > 0) {
            addCount(payerParticipantId, block, delta);
        }
        if (payeeParticipantId > 0 && payeeParticipantId != payerParticipantId) {
            addCount(payeeParticipantId, block, delta);
        }
        return addCount(PartyFilter.ANY, block, delta);
    }

    private int addCount(int participantId, int block, int delta) {
        char[] counts = blockCountsByParticipantId.getOrDefault(participantId, NO_COUNTS);
        if (block >= counts.length) {
            counts = Arrays.copyOf(counts, tagsByBlock.length);
            blockCountsByParticipantId.put(participantId, counts);
        }
        counts[block] = (char) (counts[block] + delta);
        return counts[block];
    }

    /** Fibonacci hashing. The result is never 0. */
    private static char hashId(long id) {
        return (char) (((id * 0x9E3779B97F4A7C15L) >>> 48) | 1);
    }
}
