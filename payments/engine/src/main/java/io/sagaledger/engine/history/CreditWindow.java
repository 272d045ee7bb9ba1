package io.sagaledger.engine.history;

import io.sagaledger.engine.message.Stamp;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The credits between two shards in a window of time, as the history of one of them records them. Both record the same time for a credit:
 * that of the payer's shard for an irrevocable one, and otherwise that of the payee's shard.
 * The window ends early if it would have too many. Used by one task, off the apply thread.
 */
public final class CreditWindow {
    /** Exceeds the difference between the log times of two shards, unless a clock fault has caused a {@code PeerLead}. */
    public static final long TIME_MARGIN_MILLIS = 60_000;

    private static final int MAX_CREDIT_COUNT = 10_000;

    /** A credit entry has no {@code transfer}. {@code groupNumber} is 0 unless the entry stores it. */
    public record Credit(
            TransferId id,
            long payee,
            @Nullable TransferRecord transfer,
            long amount,
            long timeMillis,
            long groupNumber) {}

    private final long startMillis;
    private final List<Credit> credits = new ArrayList<>();
    private long endMillis;

    private CreditWindow(long startMillis, long endMillis) {
        this.startMillis = startMillis;
        this.endMillis = endMillis;
    }

    /** Reads the credit entries of transfers from {@code payerShard}. One can be applied long after its time, so this reads to the end, from this shard's time {@code scanMillis}. */
    public static CreditWindow readReceivedCredits(
            HistoryReader history, int payerShard, long startMillis, long scanMillis) {
        var window = new CreditWindow(startMillis, ChannelReconciler.END_OF_TIME);
        history.visitRecords(TimeSearch.findOffsetBefore(history, scanMillis), (_, stored) -> {
            EntryRecord record = EntryRecord.readUnlessSettle(stored);
            if (record == null) {
                return true;
            }
            AccountEntry entry = record.entry();
            if (entry.type() == AccountEntry.Type.CREDIT
                    && Objects.requireNonNull(entry.transferId()).shard() == payerShard) {
                window.addCredit(new Credit(
                        entry.transferId(),
                        record.account(),
                        null,
                        entry.amount(),
                        EntryRecord.getSourceMillis(stored),
                        EntryRecord.getGroupNumber(stored)));
            }
            return true;
        });
        return window;
    }

    /** Reads the completed transfers of {@code shard} to {@code payeeShard}. One can settle long after its credit, so this reads to the end, from this shard's time {@code scanMillis}. */
    public static CreditWindow readSettledCredits(
            HistoryReader history,
            Sharding sharding,
            int shard,
            int payeeShard,
            long startMillis,
            long endMillis,
            long scanMillis) {
        var window = new CreditWindow(startMillis, endMillis);
        history.visitRecords(TimeSearch.findOffsetBefore(history, scanMillis), (_, stored) -> {
            if (TransferRecords.isTransfer(stored)) {
                TransferRecord transfer = TransferRecords.readTransfer(shard, stored);
                Stamp credit = transfer.findStep(Step.Name.CREDIT);
                if (credit != null
                        && transfer.getReason() == null
                        && sharding.getShard(transfer.getPayee()) == payeeShard) {
                    window.addCredit(new Credit(
                            transfer.getId(),
                            transfer.getPayee(),
                            transfer,
                            transfer.getCapturedAmount(),
                            credit.timeMillis(),
                            0));
                }
            }
            return true;
        });
        return window;
    }

    public List<Credit> getCredits() {
        return credits;
    }

    /** Returns the group numbers that the credits store. */
    public Map<TransferId, Long> getGroupNumbersByCreditId() {
        Map<TransferId, Long> groupNumbers = new LinkedHashMap<>();
        credits.stream()
                .filter(credit -> credit.groupNumber() != 0)
                .forEach(credit -> groupNumbers.put(credit.id(), credit.groupNumber()));
        return groupNumbers;
    }

    /** Returns the time before which the window is complete. */
    public long getEndMillis() {
        return endMillis;
    }

    private void addCredit(Credit credit) {
        if (credit.timeMillis() < startMillis || credit.timeMillis() >= endMillis) {
            return;
        }
        credits.add(credit);
        if (credits.size() % MAX_CREDIT_COUNT == 0) {
            credits.sort(Comparator.comparingLong(Credit::timeMillis));
            endMillis = credits.get(MAX_CREDIT_COUNT / 2).timeMillis() + 1;
            credits.removeIf(later -> later.timeMillis() >= endMillis);
        }
    }
}
