package io.sagaledger.engine;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import io.sagaledger.engine.message.ClaimGrant;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.StepReply;
import io.sagaledger.engine.message.StepRequest;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.replica.machine.MachineMessage;
import io.sagaledger.replica.machine.MachineRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the rows of a batch of commands in tight loops before they are applied. Java has no prefetch instruction, but the
 * CPU overlaps the cache misses of independent reads, whereas apply would wait for each in turn.
 */
final class Prefetcher {
    private final MachineState state;
    private final LongArrayList accountIds = new LongArrayList();
    private final LongArrayList keyHashes = new LongArrayList();

    private final IntArrayList sagaSlots = new IntArrayList();
    private final List<AliasHash> aliases = new ArrayList<>();
    /** Keeps the compiler from eliminating the reads. */
    @SuppressWarnings("unused")
    private long sink;

    Prefetcher(MachineState state) {
        this.state = state;
    }

    void prefetchCommands(List<? extends MachineRequest> requests, List<? extends MachineMessage> messages) {
        accountIds.clear();
        keyHashes.clear();

        sagaSlots.clear();
        aliases.clear();
        for (MachineRequest request : requests) {
            collectRequest(request);
        }
        for (MachineMessage message : messages) {
            collectMessage(message);
        }
        sink = readRows();
    }

    private void collectRequest(MachineRequest request) {
        if (request instanceof Request.ForAccount forAccount) {
            accountIds.add(forAccount.account());
        }
        if (request instanceof Request.ForTransfer forTransfer) {
            keyHashes.add(forTransfer.id().keyHash());
        }
        if (request instanceof ResolveAlias resolution) {
            aliases.add(resolution.alias());
        }
    }

    private void collectMessage(MachineMessage message) {
        if (message instanceof Credit credit) {
            accountIds.add(credit.getPayee());
        } else if (message instanceof ClaimGrant grant) {
            keyHashes.add(grant.getKeyHash());
        } else if (message instanceof StepRequest request) {
            accountIds.add(request.getPayee());
        } else if (message instanceof StepReply reply) {
            sagaSlots.add(reply.getSlot());
        }
    }

    private long readRows() {
        long sum = state.sagas.prefetchKeys(keyHashes.buffer, keyHashes.size());
        for (int index = 0; index < keyHashes.size(); index++) {
            sagaSlots.add(state.sagas.guessSlot(keyHashes.get(index)));
        }
        return sum
                + state.sagas.prefetchSagas(sagaSlots, accountIds)
                + state.ledger.prefetchAccounts(accountIds)
                + (aliases.isEmpty() ? 0 : state.aliases.prefetchAliases(aliases));
    }
}
