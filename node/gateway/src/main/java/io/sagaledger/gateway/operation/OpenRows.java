package io.sagaledger.gateway.operation;

import io.sagaledger.codec.RecordTable;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.worker.IdMap;
import java.util.Objects;

/** The request rows of one event loop that await their responses. */
final class OpenRows {
    private static final RowLayout STATE = new RowLayout();
    private static final int INDEX = STATE.addColumn();
    private static final int RESERVED_BYTES = STATE.addColumn();
    private static final int START_NANOS = STATE.addColumn();
    private static final int FLAGS = STATE.addColumn();
    private static final int CAN_WAIT_FLAG = 1;
    private static final int REPORTS_DURATION_FLAG = 2;

    private final RecordTable rows = new RecordTable(STATE.getColumnCount(), 0);
    private final IdMap<OperationSource> sources = new IdMap<>();
    private long lastRequestId;

    /** Returns the request id. */
    long addRow(OperationStart start, boolean reportsDuration) {
        int slot = rows.addId(++lastRequestId);
        rows.set(slot, INDEX, start.index());
        rows.set(slot, RESERVED_BYTES, start.reservedBytes());
        rows.set(slot, START_NANOS, start.startNanos());
        rows.set(slot, FLAGS, (start.canWait() ? CAN_WAIT_FLAG : 0) | (reportsDuration ? REPORTS_DURATION_FLAG : 0));
        sources.add(lastRequestId, start.source());
        return lastRequestId;
    }

    boolean reportsDuration(long requestId) {
        return (rows.get(rows.findSlot(requestId), FLAGS) & REPORTS_DURATION_FLAG) != 0;
    }

    OperationStart removeRow(long requestId) {
        int slot = rows.findSlot(requestId);
        var start = new OperationStart(
                Objects.requireNonNull(sources.remove(requestId)),
                (rows.get(slot, FLAGS) & CAN_WAIT_FLAG) != 0,
                rows.get(slot, INDEX),
                rows.get(slot, RESERVED_BYTES),
                rows.get(slot, START_NANOS));
        rows.removeSlot(slot);
        return start;
    }
}
