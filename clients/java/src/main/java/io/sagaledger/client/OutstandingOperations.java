package io.sagaledger.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Lists the unfinished operations and limits their number. A linked list needs no identity hashes or table writes. Thread-safe. */
final class OutstandingOperations {
    private final Semaphore generalPermits;

    /** For the operations that decide approvals, because payments that wait for those can hold all other permits. */
    private final Semaphore approvalPermits;

    /** The sentinel of a circular list. */
    private final Entry head;

    /** The position of one operation. It links to itself while it is not listed. */
    final class Entry {
        private final Semaphore permits;
        private @Nullable Operation<?> operation;
        private Entry previous = this;
        private Entry next = this;

        private Entry(Semaphore permits) {
            this.permits = permits;
        }

        /** Blocks while the list is full. Only a call that would block responds to an interrupt. */
        void addOperation(Operation<?> added) throws InterruptedException {
            if (!permits.tryAcquire()) {
                permits.acquire();
            }
            synchronized (head) {
                operation = added;
                previous = head.previous;
                next = head;
                previous.next = this;
                head.previous = this;
            }
        }

        /** Has no effect unless the operation is listed. */
        void removeOperation() {
            synchronized (head) {
                if (operation == null) {
                    return;
                }
                operation = null;
                previous.next = next;
                next.previous = previous;
                previous = this;
                next = this;
            }
            permits.release();
        }
    }

    OutstandingOperations(int maxCount) {
        generalPermits = new Semaphore(maxCount);
        approvalPermits = new Semaphore(maxCount);
        head = new Entry(generalPermits);
    }

    Entry createEntry(boolean decidesApproval) {
        return new Entry(decidesApproval ? approvalPermits : generalPermits);
    }

    List<Operation<?>> copyOperations() {
        List<Operation<?>> operations = new ArrayList<>();
        synchronized (head) {
            for (Entry entry = head.next; entry.operation != null; entry = entry.next) {
                operations.add(entry.operation);
            }
        }
        return operations;
    }
}
