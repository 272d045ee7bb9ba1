package io.sagaledger.engine.state;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Losses;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What recoveries have lost of one shard's log, and of the transfers that its accounts paid to other shards. */
public final class LossTable {
    /** About 20 MB of heap. Further transfers only count towards the totals. */
    private static final int MAX_STORED_COUNT = 100_000;

    private static final int MAX_LISTED_COUNT = 2_000;
    private static final int MAX_GAP_COUNT = 16;

    private final MachineContext context;
    /** By the hash of the transfer's key, under which a retry finds them. */
    private final Map<Long, UnmatchedCredit> missingDebits = new LinkedHashMap<>();

    private final Map<TransferId, UnmatchedCredit> missingCredits = new LinkedHashMap<>();
    private final Map<String, Long> missingAmounts = new TreeMap<>();
    private final List<Losses.Gap> gaps = new ArrayList<>();
    /** The peers whose findings are being logged. A credit that was reused meanwhile could be logged again. */
    private final BitSet reconcilingShards = new BitSet();

    private long count;

    LossTable(MachineContext context) {
        this.context = context;
    }

    public void addGap(long startMillis, long endMillis) {
        if (gaps.size() == MAX_GAP_COUNT) {
            gaps.removeFirst();
        }
        gaps.add(new Losses.Gap(context.getShard(), startMillis, endMillis));
    }

    /** Records {@code credit} unless it is known. One whose saga is {@code inFlight} is stored beyond the limit, because that needs it. */
    public void addCredit(UnmatchedCredit credit, boolean inFlight) {
        Losses.Transfer transfer = credit.transfer();
        UnmatchedCredit known = transfer.debitMissing()
                ? missingDebits.get(transfer.id().keyHash())
                : missingCredits.get(transfer.id());
        if (known != null && known.transfer().equals(transfer)) {
            return;
        }
        changeTotals(transfer, 1);
        if (inFlight || missingDebits.size() + missingCredits.size() < MAX_STORED_COUNT) {
            storeCredit(credit);
        }
    }

    private void storeCredit(UnmatchedCredit credit) {
        TransferId id = credit.transfer().id();
        if (credit.transfer().debitMissing()) {
            missingDebits.put(id.keyHash(), credit);
        } else {
            missingCredits.put(id, credit);
        }
    }

    public void setReconciling(int peerShard, boolean reconciling) {
        reconcilingShards.set(peerShard, reconciling);
    }

    public @Nullable UnmatchedCredit findMissingDebit(long keyHash) {
        UnmatchedCredit credit = missingDebits.isEmpty() ? null : missingDebits.get(keyHash);
        return credit == null
                        || reconcilingShards.get(
                                context.getSharding().getShard(credit.transfer().payee()))
                ? null
                : credit;
    }

    public List<UnmatchedCredit> listMissingDebits() {
        return List.copyOf(missingDebits.values());
    }

    /** Removes a credit for which the payer is being debited after all. */
    public void removeMissingDebit(UnmatchedCredit credit) {
        missingDebits.remove(credit.transfer().id().keyHash());
        changeTotals(credit.transfer(), -1);
    }

    private void changeTotals(Losses.Transfer transfer, int sign) {
        count += sign;
        addMissingAmount(transfer.currency(), sign * transfer.getMissingAmount());
    }

    public void addMissingAmount(String currency, long amount) {
        missingAmounts.merge(currency, amount, Long::sum);
        missingAmounts.remove(currency, 0L);
        context.getStateHash().add(currency.hashCode(), amount);
    }

    public Losses getLosses(boolean listsTransfers) {
        return new Losses(
                count,
                new TreeMap<>(missingAmounts),
                streamCredits()
                        .limit(listsTransfers ? MAX_LISTED_COUNT : 0)
                        .map(UnmatchedCredit::transfer)
                        .toList(),
                List.copyOf(gaps));
    }

    private Stream<UnmatchedCredit> streamCredits() {
        return Stream.concat(missingCredits.values().stream(), missingDebits.values().stream());
    }

    void writeTo(ByteWriter writer) {
        getLosses(false).writeTo(writer);
        writer.writeBytes(reconcilingShards.toByteArray());
        writer.writeList(streamCredits().toList(), UnmatchedCredit::writeTo);
    }

    void restore(ByteReader reader) {
        Losses totals = Losses.readFrom(reader);
        reconcilingShards.or(BitSet.valueOf(reader.readBytes()));
        count = totals.count();
        missingAmounts.putAll(totals.missingAmounts());
        gaps.addAll(totals.gaps());
        reader.readList(UnmatchedCredit::readFrom).forEach(this::storeCredit);
    }
}
