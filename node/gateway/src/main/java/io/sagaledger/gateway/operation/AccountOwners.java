package io.sagaledger.gateway.operation;

import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.replica.machine.Principal;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds the participant of an account. It never changes, so cached and local answers are valid, and only "not found"
 * needs a confirmed read. Confined to one event loop.
 */
final class AccountOwners {
    static final int NO_PARTICIPANT = -1;

    private static final int CACHE_INDEX_BITS = 16;
    private static final long FIBONACCI_HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final BackendClient client;
    /** A direct-mapped cache. Account ids are positive, so 0 marks an empty slot. */
    private final long[] cachedAccounts = new long[1 << CACHE_INDEX_BITS];

    private final int[] cachedParticipantIds = new int[1 << CACHE_INDEX_BITS];

    AccountOwners(BackendClient client) {
        this.client = client;
    }

    /** Calls one of the callbacks, possibly during this call. An unknown account has {@link #NO_PARTICIPANT}. */
    void findParticipant(long account, IntConsumer onParticipant, Consumer<? super Response.Problem> onFailure) {
        int slot = getSlot(account);
        if (cachedAccounts[slot] == account) {
            onParticipant.accept(cachedParticipantIds[slot]);
        } else {
            readAccount(new Request.GetAccount(account, false), onParticipant, onFailure);
        }
    }

    private void readAccount(
            Request.GetAccount request, IntConsumer onParticipant, Consumer<? super Response.Problem> onFailure) {
        client.submitRequest(Principal.OPERATOR, request, response -> {
            if (response instanceof Response.Account account) {
                int slot = getSlot(account.id());
                cachedAccounts[slot] = account.id();
                cachedParticipantIds[slot] = account.participantId();
                onParticipant.accept(account.participantId());
            } else if (response instanceof Response.Problem problem && problem.code() != ErrorCode.ACCOUNT_NOT_FOUND) {
                onFailure.accept(problem);
            } else if (request.confirmed()) {
                onParticipant.accept(NO_PARTICIPANT);
            } else {
                readAccount(new Request.GetAccount(request.account(), true), onParticipant, onFailure);
            }
        });
    }

    private static int getSlot(long account) {
        return (int) ((account * FIBONACCI_HASH_MULTIPLIER) >>> (Long.SIZE - CACHE_INDEX_BITS));
    }
}
