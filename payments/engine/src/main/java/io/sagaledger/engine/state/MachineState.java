package io.sagaledger.engine.state;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.codec.Snapshot;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.engine.cap.NetDebitCaps;
import io.sagaledger.engine.capacity.CapacityGuard;
import io.sagaledger.engine.capacity.QuotaAllowances;
import io.sagaledger.engine.capacity.QuotaPools;
import io.sagaledger.engine.context.KeyHasher;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.context.SagaConfig;
import io.sagaledger.engine.context.SettingsChannel;
import io.sagaledger.engine.group.AwaitedPeers;
import io.sagaledger.engine.group.GroupOutbox;
import io.sagaledger.engine.group.GroupTable;
import io.sagaledger.engine.group.LegTracker;
import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.issuance.IssuanceAllowance;
import io.sagaledger.engine.issuance.IssuancePool;
import io.sagaledger.engine.saga.Level2SagaFormat;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.SagaTable;
import io.sagaledger.engine.saga.StepContext;
import io.sagaledger.engine.step.SagaDefinitions;
import io.sagaledger.engine.table.AliasTable;
import io.sagaledger.engine.table.BookingReceipts;
import io.sagaledger.engine.table.ClaimGrants;
import io.sagaledger.engine.table.CollectedFees;
import io.sagaledger.engine.table.CreditBarriers;
import io.sagaledger.engine.table.CreditWatermarks;
import io.sagaledger.engine.table.FeeFlows;
import io.sagaledger.engine.table.Level1Keys;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.LossTable;
import io.sagaledger.engine.table.OutcomeNotices;
import io.sagaledger.engine.table.PartialReplies;
import io.sagaledger.engine.table.PeerLead;
import io.sagaledger.engine.table.RecentUpdates;
import io.sagaledger.engine.table.RefundCounters;
import io.sagaledger.engine.table.SequenceRange;
import io.sagaledger.engine.table.WindowRegistry;
import io.sagaledger.ledger.Account;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.ledger.table.PageCopier;
import io.sagaledger.model.Losses;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PositionTable;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Effect;
import io.sagaledger.settings.ReplicatedSettings;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** All replicated state of one shard, and the order of its parts in a snapshot. */
public final class MachineState {
    private static final int FORMAT_VERSION = 3;

    public final MachineContext context;
    public final PageCopier pageCopier;
    public final Ledger ledger = new Ledger();
    public final SagaTable sagas;
    public final ReplicatedSettings settings;
    public final RefundCounters refunds;
    public final OutcomeNotices notices;
    public final IssuanceAllowance allowance;
    public final CollectedFees collectedFees;
    public final FeeFlows sentFees = new FeeFlows();
    public final FeeFlows receivedFees = new FeeFlows();
    public final LossTable losses;
    public final PeerLead peerLead;
    public final CreditBarriers barriers;
    public final CreditWatermarks watermarks;
    public final AwaitedPeers awaitedPeers;
    public final GroupTable groups;
    public final GroupOutbox groupOutbox;
    public final LegTracker legs;
    public final BookingReceipts bookingReceipts;
    public final PartialReplies partialReplies = new PartialReplies();
    public final Level1Keys level1Keys = new Level1Keys();
    public final CapacityGuard capacity;
    public final QuotaAllowances quotaAllowances;
    public final QuotaPools quotaPools;
    public final RecentUpdates recentUpdates;
    public final NetDebitCaps caps;
    public final AliasTable aliases;
    public final WindowRegistry windowRegistry;
    public final ClaimGrants claimGrants;

    /** The groups whose branches must close before this shard confirms a suspension, or any later settings. */
    public final NavigableSet<Long> suspendedGroupNumbers = new TreeSet<>();

    /** The history offset of the newest record of the audit log, or 0. */
    public long lastOperatorWriteOffset;

    private final Retention defaultRetention;
    private final Map<String, IssuancePool> poolsByCurrency = new HashMap<>();

    public MachineState(SagaConfig config, Consumer<Effect> effects) {
        this(config, effects, KeyHasher.createSeeded(config.keyHashSeed()));
    }

    public MachineState(SagaConfig config, Consumer<Effect> effects, KeyHasher keyHasher) {
        context = new MachineContext(config, effects, keyHasher);
        defaultRetention = config.defaultRetention();
        pageCopier = config.pageCopier();
        refunds = new RefundCounters(context, ledger, this::hasOpenRecall);
        awaitedPeers = new AwaitedPeers(context);
        caps = new NetDebitCaps(context, config.scratchSpace(), () -> !awaitedPeers.isEmpty());
        sagas = new SagaTable(SagaDefinitions.CODES, context, ledger, refunds, caps.allowances);
        settings = new ReplicatedSettings(
                config.sharding().shardCount(), new SettingsChannel(context, this::canConfirmSettings));
        notices = new OutcomeNotices(context, ledger);
        allowance = new IssuanceAllowance(context);
        groups = new GroupTable(context);
        groupOutbox = new GroupOutbox(context);

        legs = new LegTracker(context, groups, groupOutbox, awaitedPeers);
        collectedFees = new CollectedFees(context);
        aliases = new AliasTable(context);
        capacity = new CapacityGuard(context, settings, ledger, sagas, groups, refunds, notices, caps, aliases);
        quotaAllowances = new QuotaAllowances(context, settings, ledger, sagas.getUsage(), groups, aliases);
        quotaPools = new QuotaPools(context, settings);
        recentUpdates = new RecentUpdates(context);
        losses = new LossTable(context, config.scratchSpace());
        peerLead = new PeerLead(context);
        barriers = new CreditBarriers(context, sagas::getLastSequence);
        windowRegistry = new WindowRegistry(context);
        claimGrants = new ClaimGrants(context);
        watermarks = new CreditWatermarks(context);
        bookingReceipts = new BookingReceipts(context, config.scratchSpace());
    }

    private boolean hasOpenRecall(long counterKey) {
        return sagas.findOpenRecall(counterKey) != null;
    }

    /** Returns whether no group and no credit in transit can still break the settings that this shard has applied. */
    public boolean canConfirmSettings() {
        return suspendedGroupNumbers.isEmpty() && !barriers.isFlushing();
    }

    public SagaEngine createEngine(HistoryAppender history) {
        return new SagaEngine(
                sagas,
                partialReplies,
                level1Keys,
                new StepContext(
                        context,
                        ledger,
                        history,
                        settings,
                        notices,
                        saga -> capacity.hasPayeeNoticeCapacity(
                                saga.getPayerParticipantId(), saga.getPayeeParticipantId()),
                        refunds,
                        caps.allowances,
                        claimGrants,
                        legs,
                        losses,
                        barriers,
                        watermarks,
                        collectedFees,
                        sentFees,
                        receivedFees));
    }

    /** Returns the pools in the order of their currencies. */
    public Collection<IssuancePool> getIssuancePools() {
        return new TreeMap<>(poolsByCurrency).values();
    }

    public IssuancePool getIssuancePool(String currency) {
        return poolsByCurrency.computeIfAbsent(
                currency, _ -> new IssuancePool(context, currency, losses::getLastGapEndMillis));
    }

    /** Returns the retention that applies. It can differ between replicas, so no replicated state may depend on it. */
    public Retention getRetention() {
        return getStoredRetention().withoutImplicitDeletion();
    }

    private Retention getStoredRetention() {
        return Objects.requireNonNullElse(settings.getSettings().retention(), defaultRetention);
    }

    public Response.Account describeAccount(Account account) {
        return account.toResponse(settings.getSettings(), context.getTimeMillis());
    }

    /** Sums all settled payments of {@code participantId}, which may be {@link Response.Positions#ALL_PARTICIPANTS}. */
    public PositionTable sumPositions(int participantId) {
        var positions = new PositionTable();
        positions.addRows(ledger.getSealedPositions().copyRows(participantId));
        context.getWindows()
                .listUnsealedWindows()
                .forEach(window -> positions.addCountedRows(window.totals().copyRows(participantId)));
        return positions;
    }

    /** Returns this shard's part of the payments sent, less those received, for {@code capId}. */
    public BigInteger getNetSentAmount(long capId) {
        return sumPositions(NetDebitCap.getParticipantId(capId)).getNetSentAmount(capId);
    }

    public long getKeyCutoffMillis() {
        return getStoredRetention().getKeyCutoffMillis(context.getTimeMillis());
    }

    public long getClaimCutoffMillis() {
        return getStoredRetention().getClaimCutoffMillis(context.getTimeMillis());
    }

    /**
     * Moves every counter beyond the values that were issued after the last surviving entry. A fixed distance
     * would not do, because that jump can be lost too. {@code generation} is a Unix time in milliseconds, and {@code timeMillis} the log time.
     */
    public void skipLostIdentifiers(long generation, long timeMillis) {
        if (!context.getRules().skipsLostIdentifiers()) {
            return;
        }
        long lastSkipped = generation * MachineContext.SEQUENCES_PER_MILLISECOND;
        losses.addLostSequences(new SequenceRange(sagas.getLastSequence() + 1, lastSkipped));
        sagas.skipSequencesThrough(lastSkipped);
        refunds.skipVersionsThrough(lastSkipped);
        quotaAllowances.discardAllowances();
        quotaPools.recallAllowances(lastSkipped);
        if (context.getShard() == context.getSharding().getControlShard()) {
            settings.scheduleVersionJump(timeMillis);
        }
    }

    /** Lists money that is missing, or duplicated if {@code missingAmount} is negative, and that belongs to no known transfer. */
    public void listMissingAmount(String currency, long missingAmount) {
        losses.putLoss(new Loss(
                Losses.Transfer.ofAmount(
                        sagas.allocateId(0, PackedKey.of(currency)), currency, missingAmount, context.getTimeMillis()),
                Loss.State.OPEN));
    }

    /**
     * Starts the hash again, from the settings and a summary of everything else. Releases hash the same entry differently, and each replica
     * may have applied another part of the log before its upgrade.
     */
    public void restartStateHash(long historyOffset) {
        context.getStateHash().setValue(context.getFeatureLevel());
        settings.hashSettings();
        ByteWriter summary = new ByteWriter();
        new Response.Audit(ledger.getAuditTotals(), sagas.getInFlightCount()).writeTo(summary);
        summary.writeVarLong(ledger.getAccountCount());
        summary.writeVarLong(sagas.getLastSequence());
        context.getStateHash().add(historyOffset, summary);
    }

    public Snapshot takeSnapshot() {
        ByteWriter header = new ByteWriter();
        writeHeader(header);
        SnapshotPart body = pageCopier.captureTables(() -> SnapshotPart.concatenateParts(
                settings.takeSnapshot(),
                ledger.takeSnapshot(),
                sagas.takeSnapshot(),
                refunds.takeSnapshot(),
                losses.takeSnapshot(),
                groups.takeSnapshot(),
                bookingReceipts.takeSnapshot(),
                caps.takeSnapshot(),
                aliases.takeSnapshot(),
                notices.takeSnapshot()));
        return chunkSink -> {
            ChunkWriter chunks = new ChunkWriter(chunkSink);
            chunks.writeLargeItem(header);
            body.writeTo(chunks);
            chunks.flushChunk();
        };
    }

    private void writeHeader(ByteWriter writer) {
        writer.writeVarLong(FORMAT_VERSION);
        context.writeTo(writer);
        allowance.writeTo(writer);
        writer.writeMap(poolsByCurrency, IssuancePool::writeTo);
        writer.writeVarLong(context.getFeatureLevel());
        collectedFees.writeTo(writer);
        sentFees.writeTo(writer);
        receivedFees.writeTo(writer);
        losses.writeTo(writer);
        partialReplies.writeTo(writer);
        level1Keys.writeTo(writer);
        refunds.writeHeader(writer);
        capacity.writeTo(writer);
        quotaAllowances.writeTo(writer);
        quotaPools.writeTo(writer);
        writer.writeVarLong(lastOperatorWriteOffset);
        recentUpdates.writeTo(writer);
        if (context.getRules().endsGroupsOnSuspension()) {
            writer.writeList(suspendedGroupNumbers, (number, target) -> target.writeVarLong(number));
        }
        awaitedPeers.writeTo(writer);
        barriers.writeTo(writer);
        watermarks.writeTo(writer);
        if (context.getRules().measuresPeerLead()) {
            peerLead.writeTo(writer);
        }
        if (context.getRules().recountsIssuance()) {
            allowance.writeRecountState(writer);
            getIssuancePools().forEach(pool -> pool.writeRecount(writer));
        }
        if (context.getRules().hasWindows()) {
            context.getWindows().writeTo(writer);
            windowRegistry.writeTo(writer);
        }
        if (context.getRules().hasTransactionIds()) {
            claimGrants.writeTo(writer);
        }
    }

    /** Loads a snapshot into this empty state, or throws {@link MalformedDataException}. */
    public void restore(ChunkReader chunks) {
        try {
            restoreParts(chunks);
        } catch (IndexOutOfBoundsException | IllegalArgumentException cause) {
            var error = new MalformedDataException("snapshot has an invalid index or key: " + cause.getMessage());
            error.initCause(cause);
            throw error;
        }
    }

    private void restoreParts(ChunkReader chunks) {
        ByteReader header = chunks.readLargeItem();
        SnapshotFormat format = selectFormat(header.readVarInt());
        context.restore(header);
        allowance.restore(header);
        for (int remainingCount = header.readCount(); remainingCount > 0; remainingCount--) {
            getIssuancePool(header.readString()).restore(header);
        }
        format.readHeaderTail(header, this);
        settings.restore(chunks, format::readSettings);
        ledger.restore(chunks, format.getProfileFormat());
        format.restoreSagas(chunks, sagas);
        refunds.restore(chunks);
        losses.restoreLosses(chunks);
        groups.restore(chunks);
        bookingReceipts.restore(chunks);
        caps.restore(chunks);
        aliases.restore(chunks);
        format.restoreNotices(chunks, notices);
    }

    private static SnapshotFormat selectFormat(int formatVersion) {
        return switch (formatVersion) {
            case 1 -> new Level1SnapshotFormat();
            case 2 -> new Level2Format();
            case FORMAT_VERSION -> new CurrentFormat();
            default ->
                throw new MalformedDataException(
                        "snapshot has formatVersion=%d, expected 1 to %d".formatted(formatVersion, FORMAT_VERSION));
        };
    }

    private static final class CurrentFormat extends Level2Format {
        @Override
        public void readHeaderTail(ByteReader reader, MachineState state) {
            super.readHeaderTail(reader, state);
            state.lastOperatorWriteOffset = reader.readVarLong();
            state.recentUpdates.restore(reader);
            if (state.context.getRules().endsGroupsOnSuspension()) {
                state.suspendedGroupNumbers.addAll(reader.readList(ByteReader::readVarLong));
            }
            state.awaitedPeers.restore(reader);
            state.barriers.restore(reader);
            state.watermarks.restore(reader);
            if (state.context.getRules().measuresPeerLead()) {
                state.peerLead.restore(reader);
            }
            if (state.context.getRules().recountsIssuance()) {
                state.allowance.restoreRecountState(reader);
                state.getIssuancePools().forEach(pool -> pool.restoreRecount(reader));
            }
            if (state.context.getRules().hasWindows()) {
                state.context.getWindows().restore(reader);
                state.windowRegistry.restore(reader);
            }
            if (state.context.getRules().hasTransactionIds()) {
                state.claimGrants.restore(reader);
            }
        }

        @Override
        public void restoreSagas(ChunkReader chunks, SagaTable sagas) {
            sagas.restore(chunks);
        }

        @Override
        public void restoreNotices(ChunkReader chunks, OutcomeNotices notices) {
            notices.restore(chunks);
        }

        @Override
        public Ledger.ProfileFormat getProfileFormat() {
            return Ledger.ProfileFormat.SEPARATE_CONTROLS;
        }
    }

    private static class Level2Format implements SnapshotFormat {
        @Override
        public void readHeaderTail(ByteReader reader, MachineState state) {
            state.context.restoreFeatureLevel(reader.readVarInt());
            state.collectedFees.restore(reader);
            state.sentFees.restore(reader);
            state.receivedFees.restore(reader);
            state.losses.restore(reader);
            state.partialReplies.restore(reader);
            state.level1Keys.restore(reader);
            state.refunds.restoreHeader(reader);
            state.capacity.restore(reader);
            state.quotaAllowances.restore(reader);
            state.quotaPools.restore(reader);
        }

        @Override
        public Settings readSettings(ByteReader reader) {
            return Settings.readFrom(reader);
        }

        @Override
        public Ledger.ProfileFormat getProfileFormat() {
            return Ledger.ProfileFormat.LIMITS_AND_CEILING;
        }

        @Override
        public void restoreSagas(ChunkReader chunks, SagaTable sagas) {
            sagas.restore(chunks, new Level2SagaFormat(SagaDefinitions.CODES));
        }
    }
}
