package io.sagaledger.server.dispatch;

import io.sagaledger.codec.RecordQueue;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.routing.ClientSink;
import java.util.Queue;
import org.jctools.queues.MpmcArrayQueue;

/** What one API thread and the workers need to exchange rows: the thread's receiver, and the queues that their batches reuse. */
final class RowExchange {
    private static final int MAX_SPARE_QUEUE_COUNT = 16;

    private final Queue<RecordQueue> spareQueues = new MpmcArrayQueue<>(MAX_SPARE_QUEUE_COUNT);
    private final ResponseRow workingRow = new ResponseRow();
    private final ClientSink receiver;

    RowExchange(ClientSink receiver) {
        this.receiver = receiver;
    }

    /** Returns an empty queue. Thread-safe. */
    RecordQueue takeQueue() {
        RecordQueue spare = spareQueues.poll();
        return spare != null ? spare : new RecordQueue();
    }

    /** Thread-safe. The caller has drained {@code queue}, and no longer uses it. */
    void recycleQueue(RecordQueue queue) {
        var _ = spareQueues.offer(queue);
    }

    /** Confined to the API thread, like {@link #getWorkingRow}. */
    ClientSink getReceiver() {
        return receiver;
    }

    ResponseRow getWorkingRow() {
        return workingRow;
    }
}
