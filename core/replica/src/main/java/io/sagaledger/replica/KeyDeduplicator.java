package io.sagaledger.replica;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongHashSet;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.engine.SagaMachine;
import io.sagaledger.model.Request;

/**
 * Keeps a used idempotency key out of the log, so that followers never probe the key index. A key is reserved here from its
 * admission until it is applied, after which the saga table or the history has it.
 */
final class KeyDeduplicator {
    private final Replica replica;
    private final EntryBuilder entry;
    private final LongHashSet reservedHashes = new LongHashSet();
    private final LongArrayDeque hashesInLogOrder = new LongArrayDeque();

    KeyDeduplicator(Replica replica, EntryBuilder entry) {
        this.replica = replica;
        this.entry = entry;
    }

    /** Appends the write if its key is unused, and a retry marker otherwise. */
    void appendWriteOrRetry(ForwardedWrite forwarded, Request.KeyedWrite write) {
        SagaMachine machine = replica.getMachine();
        long keyHash = machine.hashKey(write);
        // If a reserved hash belongs to another key, the origin finds no original and forwards the write again.
        if (machine.isKeyInFlight(keyHash, write) || !reservedHashes.add(keyHash)) {
            appendRetry(forwarded);
        } else if (!replica.getStore().mightContain(keyHash)) {
            appendWrite(forwarded, keyHash);
        } else {
            replica.getStore()
                    .readHistory(
                            history -> machine.isKeyInHistory(history, keyHash, write),
                            used -> onProbed(forwarded, keyHash, used),
                            () -> {
                                reservedHashes.remove(keyHash);
                                replica.refuseWrite(forwarded, Refusal.UNAVAILABLE);
                            });
        }
    }

    void releaseOldestKey() {
        reservedHashes.remove(hashesInLogOrder.removeFirst());
    }

    private void onProbed(ForwardedWrite forwarded, long keyHash, boolean used) {
        if (used) {
            reservedHashes.remove(keyHash);
            appendRetry(forwarded);
        } else {
            appendWrite(forwarded, keyHash);
        }
    }

    private void appendWrite(ForwardedWrite forwarded, long keyHash) {
        hashesInLogOrder.addLast(keyHash);
        entry.addWrite(
                NodeIds.getSite(forwarded.originNode()),
                forwarded.requestId(),
                forwarded.principal(),
                forwarded.write());
    }

    private void appendRetry(ForwardedWrite forwarded) {
        entry.addRetry(NodeIds.getSite(forwarded.originNode()), forwarded.requestId());
    }
}
