package io.sagaledger.engine;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.message.MessageCodec;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.table.SlotTable;
import io.sagaledger.model.Request;
import io.sagaledger.replica.machine.MachineRequest;
import java.util.List;

/**
 * Reads the rows of a batch of commands in tight loops before they are applied. Java has no prefetch instruction, but the
 * CPU overlaps the cache misses of independent reads, whereas apply would wait for each in turn.
 */
final class Prefetcher {
    private final MachineState state;
    private final LongArrayList accountIds = new LongArrayList();
    private final LongArrayList keyHashes = new LongArrayList();
    private final LongArrayList existingKeyHashes = new LongArrayList();
    private final IntArrayList sagaSlots = new IntArrayList();
    /** Keeps the compiler from eliminating the reads. */
    @SuppressWarnings("unused")
    private long sink;

    Prefetcher(MachineState state) {
        this.state = state;
    }

    void prefetchCommands(List<? extends MachineRequest> requests, List<ByteReader> messages) {
        accountIds.clear();
        keyHashes.clear();
        existingKeyHashes.clear();
        sagaSlots.clear();
        for (MachineRequest request : requests) {
            collectRequest(request);
        }
        for (ByteReader message : messages) {
            collectMessage(message.duplicate());
        }
        sink = readRows();
    }

    private void collectRequest(MachineRequest request) {
        if (request instanceof Request.ForAccount forAccount) {
            accountIds.add(forAccount.account());
        }
        if (request instanceof Request.ForKey forKey) {
            keyHashes.add(state.context.hashKey(forKey.account(), forKey.key()));
        } else if (request instanceof Request.ForTransfer forTransfer) {
            keyHashes.add(forTransfer.id().keyHash());
            existingKeyHashes.add(forTransfer.id().keyHash());
        }
    }

    private void collectMessage(ByteReader message) {
        int tag = message.readByte();
        if (tag == MessageCodec.CREDIT_REQUEST) {
            accountIds.add(message.readVarLong());
        } else if (tag == MessageCodec.CREDIT_REPLY) {
            accountIds.add(message.readVarLong());
            sagaSlots.add(message.readVarInt());
        }
    }

    private long readRows() {
        long sum = state.ledger.prefetchAccounts(accountIds) + state.sagas.prefetchKeys(keyHashes);
        for (int index = 0; index < existingKeyHashes.size(); index++) {
            int slot = state.sagas.getFirstSlot(existingKeyHashes.get(index));
            if (slot != SlotTable.NO_SLOT) {
                sagaSlots.add(slot);
            }
        }
        return sagaSlots.isEmpty() ? sum : sum + state.sagas.prefetchSagas(sagaSlots);
    }
}
