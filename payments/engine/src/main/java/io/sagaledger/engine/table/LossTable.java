package io.sagaledger.engine.table;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.ledger.table.ScratchSpace;
import io.sagaledger.ledger.table.ScratchTable;
import io.sagaledger.model.Losses;
import io.sagaledger.model.TransferId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What recoveries have lost of one shard's log, and of the transfers that its accounts paid to other shards. */
public final class LossTable {
    /** Level 2 added further transfers only to the totals. */
    private static final int LEVEL_2_MAX_STORED_COUNT = 100_000;

    private static final int MAX_GAP_COUNT = 16;
    private static final int NO_PEER = -1;
    private static final long REPAIR_RETENTION_MILLIS = (RefundCounters.REFUND_WINDOW_DAYS + 1) * 86_400_000L;

    private final MachineContext context;
    /** By the hash of the transfer's key, under which a retry finds them. */
    private final ScratchTable<Loss> losses;

    /** By payee, the id of each loss that has had a missing debit since the table was loaded. It is not replicated state. */
    private final ScratchTable<TransferId> missingDebitIds;

    private final Map<String, Long> missingAmounts = new TreeMap<>();
    private final List<Losses.Gap> gaps = new ArrayList<>();
    /** The peers whose findings are being logged. A credit that was reused meanwhile could be logged again. */
    private final BitSet reconcilingShards = new BitSet();

    private final NewAccounts newAccounts = new NewAccounts();

    /** By the start of each gap since level 4, the number of accounts that precede it. */
    private final NavigableMap<Long, Integer> accountCountsByGapStart = new TreeMap<>();

    /** The sequences that each generation since level 4 has skipped. Only a lost entry can have issued one. */
    private final List<SequenceRange> lostSequences = new ArrayList<>();

    private long listedCount;

    private int sentRepeatCount;
    /** When no refund can refer to a repeated transfer any more. */
    private long repairExpiryMillis = Long.MAX_VALUE;

    public LossTable(MachineContext context, ScratchSpace space) {
        losses = new ScratchTable<>(space, Loss::writeTo, Loss::readFrom);
        missingDebitIds = new ScratchTable<>(space, TransferId::writeTo, TransferId::readFrom);
        this.context = context;
    }

    public void addGap(long startMillis, long endMillis, int accountCount) {
        if (gaps.size() == MAX_GAP_COUNT) {
            gaps.removeFirst();
        }
        gaps.add(new Losses.Gap(context.getShard(), startMillis, endMillis));
        if (context.getRules().countsAccountsAtGenerations()) {
            accountCountsByGapStart.putIfAbsent(startMillis, accountCount);
            accountCountsByGapStart.headMap(gaps.getFirst().startMillis()).clear();
        } else if (context.getRules().repairsLosses()) {
            newAccounts.startGeneration(startMillis, endMillis);
        }
    }

    public void addLostSequences(SequenceRange range) {
        if (context.getRules().recordsLostSequences()) {
            if (lostSequences.size() == MAX_GAP_COUNT) {
                lostSequences.removeFirst();
            }
            lostSequences.add(range);
        }
    }

    public List<SequenceRange> listLostSequences() {
        return List.copyOf(lostSequences);
    }

    /** Returns the start of the newest generation, or 0. */
    public long getLastGapEndMillis() {
        return gaps.isEmpty() ? 0 : gaps.getLast().endMillis();
    }

    /** Returns {@code timeMillis}, or the start of an earlier gap that ends after {@code minGapEndMillis}. */
    public long findEarliestMillis(long minGapEndMillis, long timeMillis) {
        return gaps.stream()
                .filter(gap -> gap.endMillis() >= minGapEndMillis)
                .mapToLong(Losses.Gap::startMillis)
                .reduce(timeMillis, Math::min);
    }

    public void recordAccountCreation(long account) {
        newAccounts.recordCreation(account);
    }

    /** Returns whether {@code account} is known to be the one that had its id at {@code creditMillis}, the time of a lost credit. */
    public boolean isOriginalAccount(long account, int accountIndex, long creditMillis) {
        Predicate<Losses.Gap> precedesGap = gap -> {
            Integer accountCount = accountCountsByGapStart.get(gap.startMillis());
            return accountCount != null
                    ? accountIndex < accountCount
                    : newAccounts.existedBefore(account, gap.startMillis());
        };
        if (context.getRules().sendsIrrevocableCredits()) {
            // A channel reset also loses the credits in transit, whose times can be outside every gap.
            return gaps.stream()
                    .filter(gap -> gap.endMillis() > creditMillis)
                    .limit(1)
                    .allMatch(precedesGap);
        }
        return gaps.reversed().stream()
                .filter(gap -> gap.startMillis() <= creditMillis)
                .limit(1)
                .anyMatch(precedesGap);
    }

    /** This is the only check that a payment makes on a shard that has lost nothing. */
    public boolean isEmpty() {
        return losses.size() == 0;
    }

    public List<Loss> listByKeyHash(long keyHash) {
        return losses.listValues(keyHash);
    }

    public @Nullable Loss findLoss(TransferId id, boolean debitMissing) {
        for (Loss loss : listByKeyHash(id.keyHash())) {
            if (loss.transfer().id().equals(id) && loss.transfer().debitMissing() == debitMissing) {
                return loss;
            }
        }
        return null;
    }

    /** Returns the losses whose credit to {@code payee} has survived its debit. */
    public Stream<Loss> streamMissingDebits(long payee) {
        return missingDebitIds.listValues(payee).stream()
                .map(id -> findLoss(id, true))
                .filter(Objects::nonNull)
                .filter(loss -> loss.transfer().payee() == payee);
    }

    /** Returns the listed losses, for reading on any thread. Their order can differ between replicas. */
    public Stream<Losses.Transfer> captureListedLosses() {
        return losses.captureValues().filter(Loss::isListed).map(Loss::transfer);
    }

    /** Returns the losses of payees on {@code peerShard} that satisfy {@code filter}, in the same order on every replica. */
    public List<Loss> listByPeer(int peerShard, Predicate<Loss> filter) {
        Stream<Loss> matches = losses.captureValues().filter(filter).filter(loss -> getPeerShard(loss) == peerShard);
        return (context.getRules().repairsLosses()
                        ? matches.sorted(Comparator.comparing(Loss::transfer, Losses.Transfer.ORDER))
                        : matches)
                .toList();
    }

    /** Stores {@code loss}, in place of the one with the same id and missing side. */
    public void putLoss(Loss loss) {
        Loss previous = findLoss(loss.transfer().id(), loss.transfer().debitMissing());
        if (previous != null) {
            changeTotals(previous, -1);
        }
        changeTotals(loss, 1);
        replaceLoss(loss.transfer().id().keyHash(), previous, loss);
        context.getStateHash().add(loss.state().getCode(), loss.stateValue());
        repairExpiryMillis = context.getTimeMillis() + REPAIR_RETENTION_MILLIS;
    }

    public void removeLoss(Loss loss) {
        changeTotals(loss, -1);
        replaceLoss(loss.transfer().id().keyHash(), loss, null);
    }

    /** Level 2 stored one missing debit per key hash, and beyond its limit only a loss whose saga was {@code inFlight}. */
    public void addLevel2Loss(Loss loss, boolean inFlight) {
        TransferId id = loss.transfer().id();
        Loss previous = loss.transfer().debitMissing()
                ? listByKeyHash(id.keyHash()).stream()
                        .filter(known -> known.transfer().debitMissing())
                        .findFirst()
                        .orElse(null)
                : findLoss(id, false);
        if (previous == null || !previous.transfer().equals(loss.transfer())) {
            changeTotals(loss, 1);
            if (inFlight || losses.size() < LEVEL_2_MAX_STORED_COUNT) {
                replaceLoss(id.keyHash(), previous, loss);
            }
        }
    }

    /** Removes from the totals, and returns by currency, the amounts that level 2 added without storing a loss. */
    public Map<String, Long> removeUnlistedAmounts() {
        Map<String, Long> unlistedAmounts = new TreeMap<>(missingAmounts);
        captureListedLosses()
                .forEach(loss -> unlistedAmounts.merge(loss.currency(), -loss.getMissingAmount(), Long::sum));
        unlistedAmounts.values().removeIf(amount -> amount == 0);
        unlistedAmounts.forEach((currency, amount) -> addMissingAmount(currency, -amount));
        listedCount = losses.size();
        return unlistedAmounts;
    }

    private void replaceLoss(long keyHash, @Nullable Loss previous, @Nullable Loss next) {
        if (previous == null) {
            losses.addValue(keyHash, Objects.requireNonNull(next));
        } else {
            losses.replaceValue(keyHash, previous, next);
        }
        if (next != null
                && next.transfer().debitMissing()
                && (previous == null || !previous.transfer().equals(next.transfer()))) {
            missingDebitIds.addValue(next.transfer().payee(), next.transfer().id());
        }
        sentRepeatCount += countSentRepeats(next) - countSentRepeats(previous);
    }

    private static int countSentRepeats(@Nullable Loss loss) {
        return loss != null && loss.state() == Loss.State.REPEAT_SENT ? 1 : 0;
    }

    public void removeExpiredRepairs() {
        if (context.getTimeMillis() >= repairExpiryMillis) {
            repairExpiryMillis = Long.MAX_VALUE;
            losses.captureValues()
                    .filter(loss -> loss.state() == Loss.State.REPEATED
                            || (loss.state() == Loss.State.RETRIED && !linksIds(loss))
                            || (loss.state() == Loss.State.MISSING_LEG && loss.stateValue() != 0)
                            || (loss.state() == Loss.State.SURVIVING_LEG
                                    && !context.getRules().keepsSurvivingLegs()))
                    .forEach(this::removeLoss);
        }
    }

    /** The refunds of a retried transfer are counted under its lost id, for every recall and read of that transfer. */
    private boolean linksIds(Loss retried) {
        return retried.stateValue() != 0 && context.getRules().keepsRetriedLosses();
    }

    public void setReconciling(int peerShard, boolean reconciling) {
        reconcilingShards.set(peerShard, reconciling);
    }

    public boolean isReconciling(int peerShard) {
        return reconcilingShards.get(peerShard);
    }

    /** Returns whether findings may be about to change {@code loss}. */
    public boolean isReconciling(Loss loss) {
        return loss.transfer().hasPayee() && reconcilingShards.get(getPeerShard(loss));
    }

    private int getPeerShard(Loss loss) {
        return loss.transfer().hasPayee()
                ? context.getSharding().getShard(loss.transfer().payee())
                : NO_PEER;
    }

    /** Returns the number of repeated credits that await their result. */
    public int getSentRepeatCount() {
        return sentRepeatCount;
    }

    private void changeTotals(Loss loss, int sign) {
        if (loss.isListed()) {
            listedCount += sign;
            addMissingAmount(loss.transfer().currency(), sign * loss.transfer().getMissingAmount());
        }
    }

    public void addMissingAmount(String currency, long amount) {
        missingAmounts.merge(currency, amount, Long::sum);
        missingAmounts.remove(currency, 0L);
        context.getStateHash().add(currency.hashCode(), amount);
    }

    /** Returns the totals and gaps, without transfers. */
    public Losses getTotals() {
        return new Losses(listedCount, new TreeMap<>(missingAmounts), List.of(), List.copyOf(gaps));
    }

    /** Writes the totals. Level 2 stores the losses with them, missing credits first. */
    public void writeTo(ByteWriter writer) {
        getTotals().writeTo(writer);
        writer.writeBytes(reconcilingShards.toByteArray());
        writer.writeList(
                context.getRules().repairsLosses()
                        ? List.<Loss>of()
                        : losses.captureValues()
                                .sorted(Comparator.comparing(
                                        loss -> loss.transfer().debitMissing()))
                                .toList(),
                Loss::writeLevel2);
        if (context.getRules().countsAccountsAtGenerations()) {
            writer.writeList(accountCountsByGapStart.entrySet(), (entry, target) -> {
                target.writeVarLong(entry.getKey());
                target.writeVarLong(entry.getValue());
            });
        }
        if (context.getRules().recordsLostSequences()) {
            writer.writeList(lostSequences, SequenceRange::writeTo);
        }
    }

    public void restore(ByteReader reader) {
        Losses totals = Losses.readFrom(reader);
        reconcilingShards.or(BitSet.valueOf(reader.readBytes()));
        listedCount = totals.count();
        missingAmounts.putAll(totals.missingAmounts());
        gaps.addAll(totals.gaps());
        reader.readList(Loss::readLevel2).forEach(this::restoreLoss);
        if (context.getRules().countsAccountsAtGenerations()) {
            for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
                accountCountsByGapStart.put(reader.readVarLong(), reader.readVarInt());
            }
        }
        if (context.getRules().recordsLostSequences()) {
            lostSequences.addAll(reader.readList(SequenceRange::readFrom));
        }
    }

    /** Captures what {@link #writeTo} omits, which is nothing before level 3. */
    public SnapshotPart takeSnapshot() {
        if (!context.getRules().repairsLosses()) {
            return _ -> {};
        }
        return SnapshotPart.concatenateParts(
                SnapshotPart.encodeItem(writer -> writer.writeVarLong(repairExpiryMillis)),
                losses.takeSnapshot(),
                newAccounts.takeSnapshot());
    }

    public void restoreLosses(ChunkReader chunks) {
        if (!context.getRules().repairsLosses()) {
            return;
        }
        repairExpiryMillis = chunks.beginItem().readVarLong();
        losses.restore(chunks, this::restoreLoss);
        newAccounts.restore(chunks);
    }

    private void restoreLoss(Loss loss) {
        replaceLoss(loss.transfer().id().keyHash(), null, loss);
    }
}
