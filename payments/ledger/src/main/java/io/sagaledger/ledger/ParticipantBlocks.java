package io.sagaledger.ledger;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.BitSet;

/** One bit per participant and block of account rows, set if it has an account there. It follows from the rows, so no snapshot has it. */
final class ParticipantBlocks {
    static final int ROWS_PER_BLOCK = 1_024;

    private static final int OVERHEAD_BYTES_PER_PARTICIPANT = 56;

    private final IntObjectHashMap<BitSet> blocksByParticipantId = new IntObjectHashMap<>();
    private long bitCount;

    long getByteCount() {
        return (long) OVERHEAD_BYTES_PER_PARTICIPANT * blocksByParticipantId.size() + bitCount / Byte.SIZE;
    }

    void addRow(int participantId, int rowIndex) {
        BitSet blocks = blocksByParticipantId.get(participantId);
        if (blocks == null) {
            blocks = new BitSet();
            blocksByParticipantId.put(participantId, blocks);
        }
        int previousLength = blocks.length();
        blocks.set(rowIndex / ROWS_PER_BLOCK);
        bitCount += blocks.length() - previousLength;
    }

    /** Returns the first row of the participant's first block from that of {@code rowIndex}, or -1. */
    int findBlockStart(int participantId, int rowIndex) {
        BitSet blocks = blocksByParticipantId.get(participantId);
        int block = blocks == null ? -1 : blocks.nextSetBit(rowIndex / ROWS_PER_BLOCK);
        return block < 0 ? -1 : block * ROWS_PER_BLOCK;
    }

    void clear() {
        blocksByParticipantId.clear();
        bitCount = 0;
    }
}
