package io.sagaledger.engine.table;

import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.Row;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.ApprovalTask;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.Effect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The cancel notices that approval endpoints have not received yet. They are replicated, so a new owner delivers them. */
public final class CancelNotices {
    /** From here on the participant starts no saga, so only its sagas in flight can add notices. */
    public static final int MAX_COUNT_PER_PARTICIPANT = 65_536;

    private static final int SEQUENCE = RowMap.KEY_COLUMN;
    private static final int KEY_HASH = 1;
    private static final int PARTICIPANT = 2;
    private static final int PAYER = 3;
    private static final int PAYEE = 4;
    private static final int AMOUNT = 5;
    private static final int DEADLINE = 6;
    private static final int COLUMN_COUNT = 7;

    private final MachineContext context;
    private final RowMap notices = new RowMap(COLUMN_COUNT);
    private final UsageCounter counts = new UsageCounter();

    public CancelNotices(MachineContext context) {
        this.context = context;
    }

    /** Adds a notice and has the owner deliver it. */
    public void sendNotice(ApprovalTask task) {
        add(task);
        context.emitEffect(new Effect.CallEndpoint(task));
    }

    public boolean isBacklogged(int participantId) {
        return counts.get(participantId) >= MAX_COUNT_PER_PARTICIPANT;
    }

    public UsageCounter getCounts() {
        return counts;
    }

    private void add(ApprovalTask task) {
        counts.add(task.participantId(), 1);
        Row row = notices.findOrInsert(task.id().sequence());
        row.set(KEY_HASH, task.id().keyHash());
        row.set(PARTICIPANT, task.participantId());
        row.set(PAYER, task.payer());
        row.set(PAYEE, task.payee());
        row.set(AMOUNT, task.amount());
        row.set(DEADLINE, task.deadlineMillis());
        context.getStateHash().add(task.id().sequence(), notices.size());
    }

    public boolean contains(TransferId id) {
        return notices.findRow(id.sequence()) != null;
    }

    public void remove(TransferId id) {
        Row row = notices.findRow(id.sequence());
        if (row != null) {
            counts.add(row.getInt(PARTICIPANT), -1);
            notices.remove(id.sequence());
            context.getStateHash().add(id.sequence(), notices.size());
        }
    }

    /** Returns the notices in the order in which their sagas began. */
    public List<ApprovalTask> listTasks() {
        List<ApprovalTask> tasks = new ArrayList<>(notices.size());
        notices.forEachRow(row -> tasks.add(new ApprovalTask(
                true,
                row.getInt(PARTICIPANT),
                new TransferId(context.getShard(), row.get(SEQUENCE), row.get(KEY_HASH)),
                row.get(PAYER),
                row.get(PAYEE),
                row.get(AMOUNT),
                row.get(DEADLINE))));
        tasks.sort(Comparator.comparingLong(task -> task.id().sequence()));
        return tasks;
    }

    public SnapshotPart takeSnapshot() {
        return notices.takeSnapshot();
    }

    public void restore(ChunkReader chunks) {
        notices.restore(chunks);
        notices.forEachRow(row -> counts.add(row.getInt(PARTICIPANT), 1));
    }
}
