package io.sagaledger.replica.result;

import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.RecordTable;
import io.sagaledger.codec.RowLayout;
import io.sagaledger.replica.channel.ChannelProgress;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The responses that each wait for the commit of one message. A sink may add a response while this sends another. */
final class HeldRows {
    private static final RowLayout STATE = new RowLayout();
    private static final int SINK = STATE.addColumn();
    private static final int CALL_ID = STATE.addColumn();
    private static final int IS_WRITE = STATE.addColumn();
    private static final int DEADLINE_NANOS = STATE.addColumn();

    private final ChannelProgress progress;
    private final ReplyDispatcher replies;
    private final ResponseRow workingRow = new ResponseRow();
    private final RecordTable rows = new RecordTable(STATE.getColumnCount(), workingRow.getCapacity());

    /** Two values per row, so that a scan reads no row: the destination above the slot, and the sequence. */
    private final LongArrayList conditions = new LongArrayList();

    private long lastId;

    HeldRows(ChannelProgress progress, ReplyDispatcher replies) {
        this.progress = progress;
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
        conditions.add(((long) destination << Integer.SIZE) | slot, sequence);
    }

    void sendCommittedRows() {
        int keptSize = 0;
        for (int index = 0; index < conditions.size(); index += 2) {
            long address = conditions.get(index);
            if (progress.isCommitted((int) (address >>> Integer.SIZE), conditions.get(index + 1))) {
                sendRow((int) address);
            } else {
                keptSize = keepCondition(index, keptSize);
            }
        }
        conditions.elementsCount = keptSize;
    }

    private void sendRow(int slot) {
        int sink = rows.getInt(slot, SINK);
        long callId = rows.get(slot, CALL_ID);
        rows.loadRecord(slot, workingRow);
        rows.removeSlot(slot);
        replies.sendRow(sink, callId, workingRow);
    }

    /** Moves the condition at {@code index} to {@code keptSize}, and returns the new size. */
    private int keepCondition(int index, int keptSize) {
        conditions.set(keptSize, conditions.get(index));
        conditions.set(keptSize + 1, conditions.get(index + 1));
        return keptSize + 2;
    }

    /** {@code replyFactory} takes whether the request is a write. */
    void failRows(long maxDeadlineNanos, Function<Boolean, Reply> replyFactory) {
        List<Runnable> failures = new ArrayList<>();
        int keptSize = 0;
        for (int index = 0; index < conditions.size(); index += 2) {
            int slot = (int) conditions.get(index);
            if (rows.get(slot, DEADLINE_NANOS) > maxDeadlineNanos) {
                keptSize = keepCondition(index, keptSize);
                continue;
            }
            int sink = rows.getInt(slot, SINK);
            long callId = rows.get(slot, CALL_ID);
            Reply reply = replyFactory.apply(rows.get(slot, IS_WRITE) != 0);
            rows.removeSlot(slot);
            failures.add(() -> replies.sendReply(sink, callId, reply));
        }
        conditions.elementsCount = keptSize;
        failures.forEach(Runnable::run);
    }
}
