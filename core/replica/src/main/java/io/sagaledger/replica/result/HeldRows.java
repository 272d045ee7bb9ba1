package io.sagaledger.replica.result;

import io.sagaledger.codec.RecordTable;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** The responses that each wait for the commit of one message. A sink may add a response while this sends another. */
final class HeldRows {
    private static final RowLayout STATE = new RowLayout();
    private static final int SINK = STATE.addColumn();
    private static final int CALL_ID = STATE.addColumn();
    private static final int IS_WRITE = STATE.addColumn();
    private static final int DEADLINE_NANOS = STATE.addColumn();

    private final ReplyDispatcher replies;
    private final ResponseRow workingRow = new ResponseRow();
    private final RecordTable rows = new RecordTable(STATE.getColumnCount(), workingRow.getCapacity());

    /** Its waiters are the slots of {@code rows}. */
    private final CommitConditions conditions;

    private final IntConsumer rowSender = this::sendRow;
    private long lastId;

    HeldRows(CommitConditions conditions, ReplyDispatcher replies) {
        this.conditions = conditions;
        this.replies = replies;
    }

    void addRow(
            int destination,
            long sequence,
            ResponseRow row,
            boolean isWrite,
            int sink,
            long callId,
            long deadlineNanos) {
        int slot = rows.addId(++lastId);
        rows.set(slot, SINK, sink);
        rows.set(slot, CALL_ID, callId);
        rows.set(slot, IS_WRITE, isWrite ? 1 : 0);
        rows.set(slot, DEADLINE_NANOS, deadlineNanos);
        rows.storeRecord(slot, row);
        conditions.addCondition(slot, destination, sequence);
    }

    void sendCommittedRows() {
        conditions.removeCommitted(rowSender);
    }

    private void sendRow(int slot) {
        int sink = rows.getInt(slot, SINK);
        long callId = rows.get(slot, CALL_ID);
        rows.loadRecord(slot, workingRow);
        rows.removeSlot(slot);
        replies.sendRow(sink, callId, workingRow);
    }

    /** {@code replyFactory} takes whether the request is a write. */
    void failRows(long maxDeadlineNanos, Function<Boolean, Reply> replyFactory) {
        for (int slot : conditions.removeWaiters(waiter -> rows.get(waiter, DEADLINE_NANOS) <= maxDeadlineNanos)) {
            int sink = rows.getInt(slot, SINK);
            long callId = rows.get(slot, CALL_ID);
            Reply reply = replyFactory.apply(rows.get(slot, IS_WRITE) != 0);
            rows.removeSlot(slot);
            replies.sendReply(sink, callId, reply);
        }
    }
}
