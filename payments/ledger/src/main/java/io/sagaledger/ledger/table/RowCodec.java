package io.sagaledger.ledger.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;

/** Encodes a row as a bit mask of the columns that differ from the previous row, then their differences as varints. */
final class RowCodec {
    private final long[] previous;

    RowCodec(int columnCount) {
        previous = new long[columnCount];
    }

    void writeRow(Row row, ByteWriter writer) {
        long changedMask = 0;
        for (int column = 0; column < previous.length; column++) {
            changedMask |= (row.get(column) == previous[column] ? 0L : 1L) << column;
        }
        writer.writeVarLong(changedMask);
        for (long mask = changedMask; mask != 0; mask &= mask - 1) {
            int column = Long.numberOfTrailingZeros(mask);
            writer.writeSignedVarLong(row.get(column) - previous[column]);
            previous[column] = row.get(column);
        }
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
