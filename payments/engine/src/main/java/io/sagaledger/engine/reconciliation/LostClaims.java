package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.ClaimRecord;
import io.sagaledger.engine.history.ClaimWindow;
import io.sagaledger.engine.history.HeldClaim;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Stores again the claims that this shard has lost, and whose transfers have survived on their payers' shards. */
public record LostClaims(MachineState state, HistoryAppender history) {
    /** Exceeds the versions that lost entries can have issued, so that no request replaces a restored claim in place of one that it has read. */
    private static final int VERSION_JUMP = 1 << 16;

    /** Runs on the payer's shard. The result reads the ended transfers on any thread, so a saga that ends in between is not missed. */
    Function<HistoryReader, ClaimWindow> prepareWindow(int claimShard, long startMillis, long scanMillis) {
        var window = new ClaimWindow(state.context.getSharding(), claimShard, startMillis);
        if (!state.context.getRules().restoresLostClaims()) {
            return _ -> window;
        }
        for (int slot = 1; slot < state.sagas.getSlotLimit(); slot++) {
            Saga saga = state.sagas.findBySlot(slot);
            if (saga != null) {
                window.addTransfer(saga);
            }
        }
        return reader -> {
            window.readTransfers(reader, state.context.getShard(), scanMillis);
            return window;
        };
    }

    /** The result selects the claims that this shard lacks, on any thread. It reads no archived record from before {@code scanMillis}. */
    BiFunction<List<HeldClaim>, HistoryReader, List<HeldClaim>> createFilter(long scanMillis) {
        if (!state.context.getRules().restoresLostClaims()) {
            return (_, _) -> List.of();
        }
        return (heldClaims, reader) -> {
            List<HeldClaim> missing = new ArrayList<>();
            for (HeldClaim held : heldClaims) {
                Response.Claim newest = reader.findNewest(
                        hashKey(held),
                        scanMillis,
                        record -> ClaimRecord.readIfMatching(
                                record, held.claim().participantId(), held.transactionId(), Long.MIN_VALUE));
                if (newest == null || precedesClaim(newest, held.claim())) {
                    missing.add(held.withVersion((newest == null ? 0 : newest.version()) + VERSION_JUMP));
                }
            }
            return missing;
        };
    }

    /** Returns false if {@code stored} covers the holder of {@code held}, or belongs to a later use of the id. */
    private static boolean precedesClaim(Response.Claim stored, Response.Claim held) {
        return !stored.coversTransfer(held.account(), held.anchorMillis())
                && stored.anchorMillis() <= held.anchorMillis() + TransactionIds.WINDOW_BEFORE_MILLIS;
    }

    void restoreClaims(List<HeldClaim> claims) {
        for (HeldClaim held : claims) {
            history.appendClaim(hashKey(held), held.transactionId(), held.claim());
            state.capacity.recordClaim(held.claim().participantId());
        }
    }

    private long hashKey(HeldClaim held) {
        return ClaimRecord.hashKey(state.context.getKeyHasher(), held.claim().participantId(), held.transactionId());
    }
}
