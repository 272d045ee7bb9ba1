package io.sagaledger.engine.history;

import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIds;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The claims of {@code claimShard} that are held by the transfers which this shard started in a window of time. The window ends early if it
 * would have too many. Filled on the apply thread, and then by one task.
 */
public final class ClaimWindow {
    private static final int MAX_CLAIM_COUNT = 4_000;
    private static final Comparator<HeldClaim> ORDER =
            Comparator.comparingLong(held -> held.claim().anchorMillis());

    private final Sharding sharding;
    private final int claimShard;
    private final long startMillis;
    private final List<HeldClaim> claims = new ArrayList<>();
    private long endMillis = ChannelReconciler.END_OF_TIME;

    public ClaimWindow(Sharding sharding, int claimShard, long startMillis) {
        this.sharding = sharding;
        this.claimShard = claimShard;
        this.startMillis = startMillis;
    }

    /** Adds the ended transfers of {@code shard}. One can end long after its start, so this reads to the end, from {@code scanMillis}. */
    public void readTransfers(HistoryReader history, int shard, long scanMillis) {
        history.visitRecords(TimeSearch.findOffsetBefore(history, scanMillis), (_, stored) -> {
            if (TransferRecords.isTransfer(stored)) {
                addTransfer(TransferRecords.readTransfer(shard, stored));
            }
            return true;
        });
    }

    public void addTransfer(TransferRecord transfer) {
        TransferAttributes attributes = transfer.getDetails().attributes();
        // The retry of a missing debit completes without awaiting its claim.
        if (!attributes.hasTransactionId()
                || (attributes.isUnclaimed() && transfer.getState() != TransferState.COMPLETED)) {
            return;
        }
        long anchorMillis = transfer.getFirstStep().timeMillis();
        PackedKey transactionId = transfer.getKey();
        if (anchorMillis < startMillis
                || anchorMillis >= endMillis
                || TransactionIds.getClaimShard(transactionId, sharding) != claimShard) {
            return;
        }
        claims.add(new HeldClaim(
                transactionId,
                new Response.Claim(transfer.getPayerParticipantId(), transfer.getPayer(), anchorMillis, 0)));
        if (claims.size() % MAX_CLAIM_COUNT == 0) {
            claims.sort(ORDER);
            endMillis = claims.get(MAX_CLAIM_COUNT / 2).claim().anchorMillis() + 1;
            claims.removeIf(later -> later.claim().anchorMillis() >= endMillis);
        }
    }

    /** Returns the claims, oldest first. */
    public List<HeldClaim> listClaims() {
        return claims.stream().distinct().sorted(ORDER).toList();
    }

    /** Returns the time before which the window is complete. */
    public long getEndMillis() {
        return endMillis;
    }
}
