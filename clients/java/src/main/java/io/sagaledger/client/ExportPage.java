package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records of one shard, oldest first. A page can be empty although another follows.
 *
 * @param entries in an export of transfers, only the opening entries
 * @param remaining the bytes of history, or the accounts, that the shard's later pages read
 * @param truncated whether the start of the range may have been deleted; only a first page reports it
 * @param nextCursor null on the shard's last page
 */
public record ExportPage(
        List<TransferRow> transfers,
        List<EntryRow> entries,
        List<BalanceRow> balances,
        int shardCount,
        long remaining,
        boolean truncated,
        @JsonInclude @Nullable String nextCursor) {
    /** An account after its entry {@code sequence}. */
    public record BalanceRow(
            long account,
            @JsonInclude @Nullable String participant,
            String currency,
            long sequence,
            long balance,
            long held) {}

    /** A terminal transfer, without its steps. */
    public record TransferRow(String startedAt, String endedAt, Transfer transfer) {}

    /** {@code participant} is null for an account of the operator. */
    public record EntryRow(
            long account, @JsonInclude @Nullable String participant, String currency, EntryPage.Entry entry) {}
}
