package io.sagaledger.engine.reconciliation;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.context.LevelRules;
import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.history.ClaimWindow;
import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.history.GroupWindow;
import io.sagaledger.engine.history.HeldClaim;
import io.sagaledger.engine.history.MissingLegWindow;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.saga.StepKind;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.step.SurvivingCredits;
import io.sagaledger.engine.table.CreditWatermarks;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.engine.table.SequenceRange;
import io.sagaledger.engine.window.WindowCloser;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.HistoryReader;
import io.sagaledger.replica.machine.MachineRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reconciles a payer's shard with the credits that a payee's shard has executed for it. A credit whose saga is still in flight completes
 * that saga. Every other credit that only one of the two knows is recorded as a {@link Loss}.
 */
public final class PaymentReconciler implements ChannelReconciler {
    private final MachineState state;
    private final MachineContext context;
    private final SagaEngine engine;
    private final CreditRepeater creditRepeater;
    private final LostClaims lostClaims;
    private final GroupReconciler groups;
    private final ChannelListener caps;
    private final WindowCloser windowCloser;

    public PaymentReconciler(
            MachineState state,
            SagaEngine engine,
            CreditRepeater creditRepeater,
            LostClaims lostClaims,
            GroupReconciler groups,
            ChannelListener caps,
            WindowCloser windowCloser) {
        this.lostClaims = lostClaims;
        this.caps = caps;
        this.windowCloser = windowCloser;
        this.groups = groups;
        this.creditRepeater = creditRepeater;
        this.state = state;
        this.engine = engine;
        context = state.context;
    }

    @Override
    public boolean needsFindings(MachineRequest write, long generation, IntPredicate isUnreconciled) {
        return new UnreconciledSagas(state, generation).needsFindings((Request) write, isUnreconciled);
    }

    @Override
    public long countGenerationsSince(long timeMillis) {
        return state.losses.getTotals().gaps().stream()
                .filter(gap -> gap.endMillis() >= timeMillis)
                .count();
    }

    @Override
    public long[] findFirstDependentDeadlines(long generation) {
        return new UnreconciledSagas(state, generation).findFirstDeadlines();
    }

    @Override
    public long selectStartMillis(int peerShard, long divergenceMillis) {
        long oldestMillis = state.sagas.getOldestActivationMillis();
        long startMillis = Math.min(divergenceMillis, oldestMillis == 0 ? END_OF_TIME : oldestMillis);
        startMillis = Math.min(startMillis, groups.selectStartMillis());
        for (Loss loss : state.losses.listByPeer(peerShard, known -> known.state() == Loss.State.REPEAT_SENT)) {
            startMillis = Math.min(startMillis, loss.transfer().timeMillis());
        }
        // This shard may have lost the finding that a further recovery of the peer has removed such a credit.
        long recentMillis = divergenceMillis - CreditWatermarks.MAX_REPEAT_DELAY_MILLIS;
        for (Loss loss : state.losses.listByPeer(
                peerShard, known -> getUnmatchedCreditMillis(known) >= Math.max(0, recentMillis))) {
            startMillis = limitToRetainedHistory(startMillis, getUnmatchedCreditMillis(loss));
        }
        startMillis = Math.max(0, startMillis - CreditWindow.TIME_MARGIN_MILLIS);
        // The complement tells the peer that this time may be ahead of its own. Later windows start at the peer's
        // times.
        return context.getRules().measuresPeerLead() ? ~startMillis : startMillis;
    }

    @Override
    public Function<HistoryReader, Supplier<byte[]>> describeEffects(int peerShard, long requestedMillis) {
        long startMillis = requestedMillis < 0 ? selectFirstWindowMillis(~requestedMillis) : requestedMillis;
        if (involvesControlShard(peerShard)) {
            Settings settings = isControlShard(peerShard) ? state.settings.getSettings() : null;
            return _ -> new PeerReport(
                    startMillis,
                    END_OF_TIME,
                    List.of(),
                    Map.of(),
                    settings,
                    GroupCommits.NONE,
                    List.of(),
                    List.of(),
                    Map.of(),
                    List.of())::toBytes;
        }
        Function<GroupWindow, GroupCommits> groupCommits = groups.describeCommits(peerShard);
        List<SequenceRange> lostSequences = state.losses.listLostSequences();
        CreditWatermarks.Watermark lastCredit = state.watermarks.getLastReceived(peerShard);
        long scanMillis = findScanMillis(startMillis);
        Function<HistoryReader, ClaimWindow> claimReader = lostClaims.prepareWindow(peerShard, startMillis, scanMillis);
        return history -> {
            ClaimWindow claims = claimReader.apply(history);
            CreditWindow window = CreditWindow.readReceivedCredits(history, peerShard, startMillis, scanMillis);
            var groupWindow = new GroupWindow(
                    history,
                    context.getShard(),
                    peerShard,
                    startMillis,
                    Math.min(window.getEndMillis(), claims.getEndMillis()));
            return () -> new PeerReport(
                            startMillis,
                            groupWindow.getEndMillis(),
                            window.getCredits().stream()
                                    .map(this::describeCredit)
                                    .toList(),
                            state.sentFees.copyTotals(peerShard),
                            null,
                            groupCommits.apply(groupWindow),
                            lostSequences,
                            List.of(),
                            window.getGroupNumbersByCreditId(),
                            claims.listClaims())
                    .toDescription(lastCredit);
        };
    }

    /** A peer that has lost its entries since {@code peerMillis} has also lost what it found after this shard's later recoveries. */
    private long selectFirstWindowMillis(long peerMillis) {
        long startMillis = state.peerLead.toEarliestOwnMillis(peerMillis);
        return limitToRetainedHistory(
                startMillis,
                state.watermarks.includeRecentRepairs(
                        startMillis, state.losses.findEarliestMillis(startMillis, startMillis)));
    }

    /** Moves {@code startMillis} back to {@code earlierMillis}, but not into deleted history, where every credit would seem to be missing. */
    private long limitToRetainedHistory(long startMillis, long earlierMillis) {
        long retainedMillis =
                state.getRetention().getHistoryCutoffMillis(context.getTimeMillis()) + CreditWindow.TIME_MARGIN_MILLIS;
        return Math.min(startMillis, Math.max(earlierMillis, retainedMillis));
    }

    /** Returns this shard's earliest time of a record that can belong to a window from {@code startMillis}, which may be the peer's time. */
    private long findScanMillis(long startMillis) {
        return state.peerLead.toEarliestOwnMillis(startMillis) - CreditWindow.TIME_MARGIN_MILLIS;
    }

    /** The state value is the earliest time of the credit's transfer, which can precede a recent gap if the credit was repeated. */
    private Loss describeCredit(CreditWindow.Credit credit) {
        long minTransferMillis = state.watermarks.includeRecentRepairs(
                credit.timeMillis(),
                state.losses.findEarliestMillis(
                        credit.timeMillis() - CreditWatermarks.MAX_REPEAT_DELAY_MILLIS, credit.timeMillis()));
        Account payee = state.ledger.getAccount(credit.payee());
        return new Loss(
                new Losses.Transfer(
                        credit.id(),
                        true,
                        credit.payee(),
                        payee.getCurrency(),
                        credit.amount(),
                        credit.timeMillis(),
                        0,
                        Response.Transfer.UNKNOWN_PARTICIPANT,
                        payee.getParticipantId()),
                Loss.State.OPEN,
                minTransferMillis,
                0);
    }

    @Override
    public Function<HistoryReader, Comparison> compareEffects(int peerShard, long requestedMillis, byte[] description) {
        if (involvesControlShard(peerShard)) {
            return _ -> new Comparison(description, END_OF_TIME);
        }
        var reader = new ByteReader(description);
        var lastCredit = CreditWatermarks.Watermark.readFrom(reader);
        long startMillis = reader.duplicate().readVarLong();
        long missingMillis =
                limitToRetainedHistory(startMillis, state.watermarks.findFirstMissingMillis(peerShard, lastCredit));
        if (requestedMillis < 0 && missingMillis < startMillis) {
            // The first window starts too late, so it is replaced with an empty one that ends where the next must
            // start.
            return _ -> new Comparison(
                    PeerReport.readFrom(reader.duplicate(), LevelRules.LEVEL_3)
                            .toEmptyWindow()
                            .toBytes(),
                    missingMillis);
        }
        long scanMillis = findScanMillis(startMillis);
        BiFunction<GroupCommits, HistoryReader, GroupCommits> groupFilter = groups.createFilter(scanMillis);
        BiFunction<List<HeldClaim>, HistoryReader, List<HeldClaim>> claimFilter = lostClaims.createFilter(scanMillis);
        List<MissingLegWindow.Leg> legsOfOpenGroups = new MissingLegs(state).listCompletedLegs();
        return history -> {
            PeerReport report = PeerReport.readFrom(reader.duplicate(), LevelRules.LEVEL_3);
            Predicate<TransferId> isLost = id -> id.shard() == peerShard && report.isLostSequence(id.sequence());
            var missingLegs = new MissingLegWindow(isLost, startMillis, report.endMillis());
            if (!report.lostSequences().isEmpty()) {
                missingLegs.readLegs(history, scanMillis);
            }
            List<TransferId> missingLegIds = Stream.concat(
                            missingLegs.getLegs().stream(),
                            legsOfOpenGroups.stream().filter(leg -> isLost.test(leg.id())))
                    .map(leg -> MissingLegs.toRecordId(leg.groupId(), leg.id()))
                    .toList();
            CreditWindow settled = CreditWindow.readSettledCredits(
                    history,
                    context.getSharding(),
                    context.getShard(),
                    peerShard,
                    startMillis,
                    missingLegs.getEndMillis(),
                    scanMillis);
            return new Comparison(
                    new PeerReport(
                                    startMillis,
                                    settled.getEndMillis(),
                                    CreditComparison.findUnmatchedCredits(report, settled, history),
                                    report.sentFees(),
                                    null,
                                    groupFilter.apply(report.groupCommits(), history),
                                    List.of(),
                                    missingLegIds,
                                    Map.of(),
                                    claimFilter.apply(report.claims(), history))
                            .toBytes(),
                    settled.getEndMillis());
        };
    }

    @Override
    public void applyFindings(int peerShard, ByteReader findings) {
        PeerReport report = PeerReport.readFrom(findings, context.getRules());
        if (report.settings() != null && state.settings.recoverSettings(report.settings())) {
            context.broadcastMessage(new Message.SettingsSnapshot(state.settings.getSettings()));
        }
        reconcileFees(peerShard, report.sentFees());
        lostClaims.restoreClaims(report.claims());
        if (context.getRules().recordsUnconfirmedLegs() && !state.losses.isReconciling(peerShard)) {
            new UnconfirmedLegs(state).recordLegs(peerShard);
        }
        // The peer may have lost their groups, and a branch that opened from now on would have no record.
        state.awaitedPeers.discardMessages(peerShard);
        state.losses.setReconciling(peerShard, true);
        if (context.getRules().repairsLosses()) {
            recordVanishedCredits(peerShard, report);
            report.credits().forEach(this::recordFinding);
            report.credits().stream()
                    .map(Loss::transfer)
                    .filter(Losses.Transfer::debitMissing)
                    .forEach(credit -> state.watermarks.recordForgottenCredit(peerShard, credit.timeMillis()));
            groups.applyFindings(report.groupCommits());
            report.missingLegIds().forEach(id -> new MissingLegs(state).putRecord(id, 0));
        } else {
            report.credits()
                    .forEach(loss -> state.losses.addLevel2Loss(
                            loss, state.sagas.findCurrentStep(loss.transfer().id()) != null));
        }
    }

    private void recordFinding(Loss finding) {
        Loss known = state.losses.findLoss(
                finding.transfer().id(), finding.transfer().debitMissing());
        if (known == null
                || (finding.state() == Loss.State.REPEATED
                        && (known.state() == Loss.State.REPEAT_PENDING || known.state() == Loss.State.REPEAT_SENT))) {
            state.losses.putLoss(finding);
        }
    }

    /** Updates the losses that rest on a credit in the window of {@code report} which a further recovery has removed from the peer. */
    private void recordVanishedCredits(int peerShard, PeerReport report) {
        Set<TransferId> executedIds = report.credits().stream()
                .filter(finding -> finding.state() != Loss.State.REPEAT_PENDING)
                .flatMap(finding -> streamPaidIds(finding.transfer().id()))
                .collect(Collectors.toSet());
        List<Loss> vanished = state.losses.listByPeer(peerShard, loss -> {
            long creditMillis = getUnmatchedCreditMillis(loss);
            return creditMillis >= report.startMillis()
                    && creditMillis < report.endMillis()
                    && !executedIds.contains(loss.transfer().id());
        });
        for (Loss loss : vanished) {
            switch (loss.state()) {
                case OPEN -> state.losses.removeLoss(loss);
                case REPEATED -> state.losses.putLoss(loss.withState(Loss.State.OPEN, 0));
                default -> recordFinding(new Loss(loss.transfer().toMissingCredit(), Loss.State.OPEN));
            }
        }
    }

    /** Returns {@code creditId}, and the id of the transfer that has taken over that credit, if any. */
    private Stream<TransferId> streamPaidIds(TransferId creditId) {
        Loss debit = state.losses.findLoss(creditId, true);
        return debit != null
                        && debit.state() == Loss.State.RETRIED
                        && context.getRules().sendsIrrevocableCredits()
                ? Stream.of(creditId, new TransferId(creditId.shard(), debit.stateValue(), creditId.keyHash()))
                : Stream.of(creditId);
    }

    /** Returns the time of the payee's credit entry if there is one that no transfer record matches, and otherwise -1. */
    private static long getUnmatchedCreditMillis(Loss loss) {
        if (loss.state() == Loss.State.REPEATED) {
            return loss.stateValue();
        }
        return loss.transfer().debitMissing() && loss.state() != Loss.State.RETRIED
                ? loss.transfer().timeMillis()
                : -1;
    }

    /** Fees that never arrived go to this shard's fee account. Those that the peer no longer knows to have sent now exist twice. */
    private void reconcileFees(int peerShard, Map<String, Long> sentFees) {
        Map<String, Long> differences = new TreeMap<>(sentFees);
        state.receivedFees
                .copyTotals(peerShard)
                .forEach((currency, total) -> differences.merge(currency, -total, Long::sum));
        differences.forEach((currency, difference) -> {
            state.receivedFees.addAmount(peerShard, currency, difference);
            if (difference > 0) {
                state.ledger.restoreAccruedFees(currency, difference);
            } else if (difference < 0 && context.getRules().repairsLosses()) {
                state.listMissingAmount(currency, difference);
            } else {
                state.losses.addMissingAmount(currency, difference);
            }
        });
    }

    @Override
    public boolean defersAborts() {
        return context.getRules().defersAborts();
    }

    @Override
    public void awaitPeer(int peerShard, long generation) {
        windowCloser.markRecovered();
        if (defersAborts() && !involvesControlShard(peerShard)) {
            state.awaitedPeers.addPeer(peerShard, generation);
        } else if (context.getRules().recountsIssuance() && isControlShard(peerShard)) {
            state.allowance.setAwaitsResumption(true);
        }
    }

    @Override
    public boolean isAwaited(int peerShard) {
        return state.awaitedPeers.containsPeer(peerShard);
    }

    @Override
    public void applyResumption(int peerShard) {
        if (isControlShard(peerShard)) {
            state.allowance.setAwaitsResumption(false);
        } else {
            state.barriers.applyResumption(peerShard);
        }
        if (isAwaited(peerShard)) {
            state.awaitedPeers.removePeer(peerShard, () -> {
                var aborts = new DeferredAborts(state);
                aborts.sendQueries(peerShard);
                aborts.resumeSagas(engine);
                groups.groupResumer().run();
            });
        }
        caps.onResumption();
        windowCloser.applyResumption(peerShard);
    }

    @Override
    public void applyCompletion() {
        state.settings.applyVersionJump();
        windowCloser.applyCompletion();
    }

    @Override
    public void applyChannelReset(int peerShard) {
        state.losses.setReconciling(peerShard, false);
        windowCloser.markRecovered();
        if (isControlShard(context.getShard())) {
            // The snapshot ends the peer's wait for recounts. Earlier levels have none, and sent it first.
            boolean sendsRecounts = context.getRules().recountsIssuance();
            if (sendsRecounts) {
                state.getIssuancePools().forEach(pool -> pool.forgetShard(peerShard));
            }
            context.sendMessage(peerShard, new Message.SettingsSnapshot(state.settings.getSettings()));
            if (!sendsRecounts) {
                state.getIssuancePools().forEach(pool -> pool.forgetShard(peerShard));
            }
        } else if (isControlShard(peerShard)) {
            state.allowance.forgetPendingClaims();
            state.allowance.requestRecounts();
        } else {
            // The repeated credits must precede every barrier and reply.
            creditRepeater.sendRequests(peerShard);
            state.barriers.applyChannelReset(peerShard);
            completeCreditedSagas(peerShard);
            engine.repeatRequests(peerShard);
            caps.onChannelReset(peerShard);
            if (context.getRules().repairsLosses()) {
                repeatPayeeLookups(peerShard);
                groups.applyChannelReset(peerShard);
            }
            // An awaited peer's resumption applies them.
            if (state.awaitedPeers.hasMessages() && !isAwaited(peerShard)) {
                groups.groupResumer().run();
            }
        }
    }

    /** The payee has the money, so the saga passed every earlier step, even if this shard has lost that. */
    private void completeCreditedSagas(int peerShard) {
        for (Loss loss : state.losses.listByPeer(peerShard, known -> known.state() == Loss.State.OPEN)) {
            Saga saga = state.sagas.findByKeyHash(loss.transfer().id().keyHash());
            if (saga == null || !SurvivingCredits.matchesSaga(loss, saga, context)) {
                continue;
            }
            if (saga.getKind() == TransferKind.RECALL && saga.isWaitingFor(StepKind.AWAIT_DECISION)) {
                // It holds nothing. If its payer cannot pay, it stays open, and an accept tries again.
                var _ = LostDebits.completeOpenRetry(saga, state, engine);
            } else {
                engine.skipToStep(saga, Step.Name.CREDIT);
            }
        }
    }

    /** A hold from level 1 is held while it asks for its payee's participant, so it is not among the sagas that the engine repeats. */
    private void repeatPayeeLookups(int peerShard) {
        for (int slot = 1; slot < state.sagas.getSlotLimit(); slot++) {
            Saga hold = state.sagas.findBySlot(slot);
            if (hold != null
                    && hold.getState() == TransferState.HELD
                    && hold.isResolvingPayee()
                    && context.getSharding().getShard(hold.getPayee()) == peerShard) {
                engine.runSaga(hold);
            }
        }
    }

    private boolean involvesControlShard(int peerShard) {
        return isControlShard(peerShard) || isControlShard(context.getShard());
    }

    private boolean isControlShard(int shard) {
        return shard == context.getSharding().getControlShard();
    }
}
