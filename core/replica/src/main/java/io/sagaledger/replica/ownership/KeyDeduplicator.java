package io.sagaledger.replica.ownership;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongHashSet;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.replica.admission.ForwardRefusal;
import io.sagaledger.replica.log.EntryBuilder;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.KeyUsage;
import io.sagaledger.replica.machine.ReplicatedStateMachine;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a used idempotency key out of the log, so that followers never probe the key index. A key is reserved here from its
 * admission until it is applied, after which the state machine or the history has it.
 */
final class KeyDeduplicator {
    private final OwnerPorts ports;
    private final EntryBuilder entry;
    private final Function<ForwardedWrite, @Nullable ForwardRefusal> ownerCheck;
    private final StorageFaultReporter storageFaults;
    private final LongPredicate historyFilter;
    private final ReservedHashes reservedHashes = new ReservedHashes();
    private final LongArrayDeque hashesInLogOrder = new LongArrayDeque();
    private int appliedKeyCount;

    /** Keeps the compiler from eliminating the prefetches. */
    @SuppressWarnings("unused")
    private long prefetchSink;

    private static final class ReservedHashes extends LongHashSet {
        long prefetchSlots(long[] keyHashes) {
            long sum = 0;
            for (long keyHash : keyHashes) {
                sum += keyHash == 0 ? 0 : keys[hashKey(keyHash) & mask];
            }
            return sum;
        }
    }

    KeyDeduplicator(
            OwnerPorts ports,
            EntryBuilder entry,
            Function<ForwardedWrite, @Nullable ForwardRefusal> ownerCheck,
            StorageFaultReporter storageFaults) {
        this.storageFaults = storageFaults;
        this.ownerCheck = ownerCheck;
        this.ports = ports;
        this.entry = entry;
        historyFilter = ports.store()::mightContain;
    }

    /** Sets the key hash of the keyed {@code writes} from {@code start} to {@code end}, and reads the memory that their checks need. */
    void prefetchKeys(List<ForwardedWrite> writes, int start, int end) {
        ReplicatedStateMachine machine = ports.getMachine();
        long[] keyHashes = new long[end - start];
        for (int index = 0; index < keyHashes.length; index++) {
            ForwardedWrite forwarded = writes.get(start + index);
            forwarded.keyHash =
                    forwarded.row.getIdempotency() == Idempotency.KEYED ? machine.hashKey(forwarded.getWrite()) : 0;
            keyHashes[index] = forwarded.keyHash;
        }
        prefetchSink = reservedHashes.prefetchSlots(keyHashes)
                + machine.prefetchKeys(keyHashes)
                + ports.store().prefetchKeys(keyHashes);
    }

    /** Appends the write if its key is unused, and a retry marker otherwise. */
    void appendWriteOrRetry(ForwardedWrite forwarded) {
        long keyHash = forwarded.keyHash;
        ReplicatedStateMachine machine = ports.getMachine();
        // If a reserved hash belongs to another key, the origin finds no original and forwards the write again.
        if (!reservedHashes.add(keyHash)) {
            appendRetry(forwarded);
            return;
        }
        KeyUsage usage = machine.checkKey(keyHash, forwarded.getWrite(), historyFilter);
        if (usage instanceof KeyUsage.Unknown unknown) {
            searchHistory(forwarded.copy(), unknown);
        } else {
            onKeyChecked(forwarded, usage == KeyUsage.Known.USED);
        }
    }

    private void searchHistory(ForwardedWrite forwarded, KeyUsage.Unknown unknown) {
        Runnable onLookupFailed = storageFaults.startLookup();
        ports.store()
                .readHistory(
                        forwarded.row.getParticipantId(),
                        unknown.isUsed()::test,
                        used -> onKeyChecked(forwarded, used),
                        () -> {
                            onLookupFailed.run();
                            reservedHashes.remove(forwarded.keyHash);
                            ports.refuseWrite(forwarded, ForwardRefusal.UNAVAILABLE);
                        },
                        // The local index matched the key. The origin reads its record again, and reports the failure.
                        _ -> onKeyChecked(forwarded, true));
    }

    void countAppliedKey() {
        appliedKeyCount++;
    }

    void releaseAppliedKeys() {
        long[] keyHashes = new long[appliedKeyCount];
        for (int index = 0; index < keyHashes.length; index++) {
            keyHashes[index] = hashesInLogOrder.removeFirst();
        }
        prefetchSink = reservedHashes.prefetchSlots(keyHashes);
        for (long keyHash : keyHashes) {
            reservedHashes.remove(keyHash);
        }
        appliedKeyCount = 0;
    }

    private void onKeyChecked(ForwardedWrite forwarded, boolean used) {
        long keyHash = forwarded.keyHash;
        // A lookup can outlast the ownership, and the machine that an installation releases.
        if (ports.replica().isInstallingSnapshot()) {
            reservedHashes.remove(keyHash);
            ports.refuseWrite(forwarded, ForwardRefusal.UNAVAILABLE);
            return;
        }
        ForwardRefusal refusal = used ? null : checkNewWrite(forwarded);
        if (!used && refusal == null) {
            appendWrite(forwarded, keyHash);
            return;
        }
        reservedHashes.remove(keyHash);
        if (refusal == null) {
            appendRetry(forwarded);
        } else {
            ports.refuseWrite(forwarded, refusal);
        }
    }

    private @Nullable ForwardRefusal checkNewWrite(ForwardedWrite forwarded) {
        // A fence can arrive while the key is read from the history.
        ForwardRefusal refusal = ownerCheck.apply(forwarded);
        if (refusal != null) {
            return refusal;
        }
        return ports.hasCapacity(forwarded, hashesInLogOrder.size() - appliedKeyCount)
                ? checkDestination(forwarded)
                : ForwardRefusal.NO_CAPACITY;
    }

    /** A destination that cannot keep up refuses only the new writes that need it, and does so before they hold anything. */
    private @Nullable ForwardRefusal checkDestination(ForwardedWrite forwarded) {
        int destination = ports.getMachine().getDestinationShard(forwarded.getWrite());
        if (destination < 0) {
            return null;
        }
        if (ports.sender().isBlocked(destination)) {
            return ForwardRefusal.DESTINATION_BLOCKED;
        }
        return ports.sender().admitMessage(destination, forwarded.row.getParticipantId())
                ? null
                : ForwardRefusal.OVERLOADED;
    }

    private void appendWrite(ForwardedWrite forwarded, long keyHash) {
        hashesInLogOrder.addLast(keyHash);
        entry.addWrite(NodeIds.getSite(forwarded.originNode), forwarded.requestId, forwarded.row);
    }

    private void appendRetry(ForwardedWrite forwarded) {
        if (ports.hasCapacity(forwarded, 0)) {
            entry.addRetry(NodeIds.getSite(forwarded.originNode), forwarded.requestId);
        } else {
            ports.refuseWrite(forwarded, ForwardRefusal.KEY_USED);
        }
    }
}
