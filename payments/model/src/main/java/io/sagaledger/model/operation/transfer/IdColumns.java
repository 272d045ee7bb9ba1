package io.sagaledger.model.operation.transfer;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.model.TransferId;

/** The columns of a {@link TransferId} in the row of a request. */
record IdColumns(int shard, int sequence, int keyHash) {
    static IdColumns addTo(RowLayout layout) {
        return new IdColumns(layout.addColumn(), layout.addColumn(), layout.addFixedWidthColumn());
    }

    TransferId getId(Row row) {
        if (row.get(shard) < 0 || row.get(shard) > Integer.MAX_VALUE) {
            throw new MalformedDataException("a transfer id has the invalid shard=" + row.get(shard));
        }
        return new TransferId(row.getInt(shard), row.get(sequence), row.get(keyHash));
    }

    void setId(Row row, TransferId id) {
        row.set(shard, id.shard());
        row.set(sequence, id.sequence());
        row.set(keyHash, id.keyHash());
    }
}
