package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.FindMissingDebit;
import io.sagaledger.model.operation.transfer.SearchKey;
import io.sagaledger.replica.machine.ApplyResult;
import java.util.ArrayList;
import java.util.List;

/**
 * Executes one page of the search for the missing debit of a transaction id. A loss has only a hash of its payer and the id, so the search tries
 * each account of the participant, on the shards that list a loss.
 */
record MissingDebitSearch(MachineState state) {
    /** Bounds the time that a page takes on the apply thread. */
    private static final int MAX_ACCOUNTS_PER_PAGE = 4_096;

    ApplyResult findMissingDebit(Caller caller, FindMissingDebit request) {
        if (!state.awaitedPeers.isEmpty()) {
            return new ApplyResult.Ready(ClaimHolders.RECONCILIATION_IN_PROGRESS);
        }
        if (request.cursor() == FindMissingDebit.FIRST_CURSOR) {
            return continueAt(findRecoveredShardCursor(0));
        }
        String name = request.participant();
        Settings.Participant named = name == null
                ? null
                : state.settings.getSettings().participants().get(name);
        if (name != null && named == null) {
            return continueAt(0);
        }
        int shard = state.context.getShard();
        if (state.losses.getTotals().count() == 0) {
            return continueAt(findRecoveredShardCursor(shard + 1));
        }
        int participantId = named == null ? request.participantId() : named.id();
        int shardCount = state.context.getSharding().shardCount();
        List<Response.Claim> claims = new ArrayList<>();
        int nextIndex = state.ledger.scanAccounts(
                participantId, (int) ((request.cursor() - 1) / shardCount), MAX_ACCOUNTS_PER_PAGE, (account, _) -> {
                    for (Loss loss : state.losses.listByKeyHash(
                            state.context.hashKey(account.getId(), request.transactionId()))) {
                        if (loss.isListed() && loss.transfer().debitMissing()) {
                            claims.add(new Response.Claim(
                                    participantId,
                                    account.getId(),
                                    loss.transfer().timeMillis(),
                                    ClaimTransaction.NO_VERSION));
                        }
                    }
                });
        if (!claims.isEmpty()) {
            return new ApplyResult.Ready(claims.getFirst());
        }
        return continueAt(
                nextIndex < 0
                        ? findRecoveredShardCursor(shard + 1)
                        : SearchKey.computePosition(shard, nextIndex, shardCount) + 1);
    }

    private static ApplyResult continueAt(long cursor) {
        return new ApplyResult.Ready(new Response.KeyMatchPage(List.of(), cursor));
    }

    /** Returns 0 if no shard from {@code firstShard} on has had a generation, without which it has no missing debit. */
    private long findRecoveredShardCursor(int firstShard) {
        for (int shard = firstShard; shard < state.context.getSharding().shardCount(); shard++) {
            if (state.context.getGeneration(shard) != 0) {
                return shard + 1L;
            }
        }
        return 0;
    }
}
