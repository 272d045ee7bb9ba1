package io.sagaledger.bench.workload;

import com.carrotsearch.hppc.ByteArrayDeque;
import com.carrotsearch.hppc.LongArrayDeque;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The undecided holds whose payee belongs to one participant, oldest first. Any worker may add one; only the
 * participant's own worker calls the other methods. They wait for minutes, so they are stored in primitive queues.
 */
final class OpenHolds {
    record Hold(int workerIndex, long sequence, String transferId) {}

    /** Drained at every tick, so the clients' limits on outstanding operations bound it. */
    private final Queue<Hold> inbox = new ConcurrentLinkedQueue<>();
    /** Per hold: the worker index, the sequence and the length of the transfer id. */
    private final LongArrayDeque numbers = new LongArrayDeque();

    private final ByteArrayDeque idBytes = new ByteArrayDeque();
    private int holdCount;

    void addHold(Hold hold) {
        inbox.add(hold);
    }

    /** Stores the holds that were added since the last call, and returns the number of stored holds. */
    int drainInbox() {
        for (Hold hold = inbox.poll(); hold != null; hold = inbox.poll()) {
            byte[] transferId = hold.transferId().getBytes(StandardCharsets.UTF_8);
            numbers.addLast(hold.workerIndex(), hold.sequence(), transferId.length);
            idBytes.addLast(transferId);
            holdCount++;
        }
        return holdCount;
    }

    Hold removeOldest() {
        int workerIndex = (int) numbers.removeFirst();
        long sequence = numbers.removeFirst();
        byte[] transferId = new byte[(int) numbers.removeFirst()];
        for (int index = 0; index < transferId.length; index++) {
            transferId[index] = idBytes.removeFirst();
        }
        holdCount--;
        return new Hold(workerIndex, sequence, new String(transferId, StandardCharsets.UTF_8));
    }
}
