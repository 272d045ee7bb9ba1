package io.sagaledger.ledger.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;

/** Encodes a row as a bit mask of the columns that differ from the previous row, then their differences as varints. */
final class RowCodec {
    private final long[] previous;

    /** The mask and the ZigZag differences of the row that is being written. */
    private final long[] varints;

    RowCodec(int columnCount) {
        varints = new long[1 + columnCount];
        previous = new long[columnCount];
    }

    void writeRow(Row row, ByteWriter writer) {
        long changedMask = 0;
        int count = 1;
        for (int column = 0; column < previous.length; column++) {
            long value = row.get(column);
            long difference = value - previous[column];
            // Whether a column changes is unpredictable, so this has no branch.
            long changedBit = (difference | -difference) >>> (Long.SIZE - 1);
            previous[column] = value;
            varints[count] = (difference << 1) ^ (difference >> (Long.SIZE - 1));
            count += (int) changedBit;
            changedMask |= changedBit << column;
        }
        varints[0] = changedMask;
        writer.writeVarLongs(varints, count);
    }

    void readRow(ByteReader reader, long[] target, int offset) {
        long changedMask = reader.readVarLong();
        if ((changedMask >>> previous.length) != 0) {
            throw new MalformedDataException(
                    "changedMask=%x exceeds columnCount=%d".formatted(changedMask, previous.length));
        }
        for (long mask = changedMask; mask != 0; mask &= mask - 1) {
            previous[Long.numberOfTrailingZeros(mask)] += reader.readSignedVarLong();
        }
        // An array copy would wait for the stores above, because it loads several columns at once.
        for (int column = 0; column < previous.length; column++) {
            target[offset + column] = previous[column];
        }
    }
}
