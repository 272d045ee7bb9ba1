package io.sagaledger.replica.result;

import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.RecordFormat;
import io.sagaledger.codec.RecordQueue;
import io.sagaledger.replica.log.EntryApplier;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.routing.Reply;
import io.sagaledger.replica.routing.ReplyDispatcher;
import java.util.ArrayList;
import java.util.List;

/** Reads that wait with their reply addresses. They execute in batches, so that their cache misses overlap. */
public final class ReadRows {
    /** Answers a read to an address of the {@link ReplyDispatcher}. */
    @FunctionalInterface
    public interface Executor {
        void executeRead(Principal principal, MachineRequest read, int sink, long callId);
    }

    private final RecordFormat<? extends MachineRequest> format;
    private final ReplyDispatcher replies;

    /** For each read, its sink, its call id and its row. */
    private final RecordQueue rows = new RecordQueue();

    private final RequestRow workingRow = new RequestRow();
    private int size;

    public ReadRows(RecordFormat<? extends MachineRequest> format, ReplyDispatcher replies) {
        this.format = format;
        this.replies = replies;
    }

    public int size() {
        return size;
    }

    public void addRead(RequestRow read, int sink, long callId) {
        rows.addValue(sink);
        rows.addValue(callId);
        rows.addRecord(read);
        size++;
    }

    /** Removes the oldest {@code count} reads, and passes them to {@code executor}. */
    public void executeReads(int count, ReplicatedStateMachine machine, Executor executor) {
        for (int remaining = count; remaining > 0; remaining -= EntryApplier.PREFETCH_BATCH_SIZE) {
            executeBatch(Math.min(remaining, EntryApplier.PREFETCH_BATCH_SIZE), machine, executor);
        }
    }

    private void executeBatch(int count, ReplicatedStateMachine machine, Executor executor) {
        List<MachineRequest> reads = new ArrayList<>(count);
        var principals = new Principal[count];
        var sinks = new int[count];
        var callIds = new long[count];
        for (int remaining = count; remaining > 0; remaining--) {
            int index = reads.size();
            sinks[index] = (int) rows.removeValue();
            callIds[index] = rows.removeValue();
            removeRow();
            principals[index] = workingRow.getPrincipal();
            try {
                reads.add(workingRow.decodeRequest(format));
            } catch (MalformedDataException exception) {
                replies.sendReply(
                        sinks[index], callIds[index], Reply.createUndecodable(workingRow.getShard(), exception));
            }
        }
        machine.prefetchCommands(reads, List.of());
        for (int index = 0; index < reads.size(); index++) {
            executor.executeRead(principals[index], reads.get(index), sinks[index], callIds[index]);
        }
    }

    /** Returns the oldest {@code count} reads to their routers, which try another replica. */
    public void failReads(int count) {
        for (int index = 0; index < count; index++) {
            int sink = (int) rows.removeValue();
            long callId = rows.removeValue();
            removeRow();
            replies.sendReply(sink, callId, Reply.Failed.NOT_SERVING);
        }
    }

    private void removeRow() {
        rows.removeRecord(workingRow);
        size--;
    }
}
