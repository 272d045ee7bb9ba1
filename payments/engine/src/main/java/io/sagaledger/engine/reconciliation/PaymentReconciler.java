package io.sagaledger.engine.reconciliation;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.saga.SagaEngine;
import io.sagaledger.engine.state.MachineContext;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.state.UnmatchedCredit;
import io.sagaledger.engine.step.CreditStep;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.replica.machine.ChannelReconciler;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reconciles a payer's shard with the credits that a payee's shard has executed for it. A credit whose saga is still in flight completes
 * that saga. Every other credit that only one of the two knows is recorded as a loss.
 */
public final class PaymentReconciler implements ChannelReconciler {
    /** Identifies a credit on both shards. The id cannot, because a retry that completes a forgotten transfer gets a new one. */
    private record CreditKey(long keyHash, long payee, long amount, long timeMillis) {}

    private final MachineState state;
    private final MachineContext context;
    private final SagaEngine engine;

    public PaymentReconciler(MachineState state, SagaEngine engine) {
        this.state = state;
        this.engine = engine;
        context = state.context;
    }

    @Override
    public long selectStartMillis(int peerShard, long divergenceMillis) {
        long oldestMillis = state.sagas.getStatistics().oldestActiveMillis();
        return Math.max(
                0,
                Math.min(divergenceMillis, oldestMillis == 0 ? END_OF_TIME : oldestMillis)
                        - CreditWindow.TIME_MARGIN_MILLIS);
    }

    @Override
    public Function<HistoryReader, Supplier<byte[]>> describeEffects(int peerShard, long startMillis) {
        if (involvesControlShard(peerShard)) {
            Settings settings = isControlShard(peerShard) ? state.settings.getSettings() : null;
            return _ -> new PeerReport(END_OF_TIME, List.of(), Map.of(), settings)::toBytes;
        }
        return history -> {
            CreditWindow window = CreditWindow.readReceivedCredits(history, peerShard, startMillis);
            return () -> new PeerReport(
                            window.getEndMillis(),
                            window.getCredits().stream()
                                    .map(this::describeCredit)
                                    .toList(),
                            state.sentFees.copyTotals(peerShard),
                            null)
                    .toBytes();
        };
    }

    private UnmatchedCredit describeCredit(CreditWindow.Credit credit) {
        Account payee = state.ledger.getAccount(credit.payee());
        return new UnmatchedCredit(
                new Losses.Transfer(
                        credit.id(), true, credit.payee(), payee.getCurrency(), credit.amount(), credit.timeMillis()),
                payee.getParticipantId());
    }

    @Override
    public Function<HistoryReader, Comparison> compareEffects(int peerShard, long startMillis, byte[] description) {
        if (involvesControlShard(peerShard)) {
            return _ -> new Comparison(description, END_OF_TIME);
        }
        return history -> {
            PeerReport report = PeerReport.readFrom(new ByteReader(description));
            CreditWindow settled = CreditWindow.readSettledCredits(
                    history, context.getSharding(), context.getShard(), peerShard, startMillis, report.endMillis());
            return new Comparison(
                    new PeerReport(
                                    settled.getEndMillis(),
                                    findUnmatchedCredits(report, settled),
                                    report.sentFees(),
                                    null)
                            .toBytes(),
                    settled.getEndMillis());
        };
    }

    private static List<UnmatchedCredit> findUnmatchedCredits(PeerReport report, CreditWindow settled) {
        Map<CreditKey, UnmatchedCredit> executed = new LinkedHashMap<>();
        for (UnmatchedCredit credit : report.credits()) {
            Losses.Transfer transfer = credit.transfer();
            if (transfer.timeMillis() < settled.getEndMillis()) {
                executed.put(
                        new CreditKey(
                                transfer.id().keyHash(), transfer.payee(), transfer.amount(), transfer.timeMillis()),
                        credit);
            }
        }
        List<UnmatchedCredit> unmatched = new ArrayList<>();
        for (CreditWindow.Credit credit : settled.getCredits()) {
            if (executed.remove(
                            new CreditKey(credit.id().keyHash(), credit.payee(), credit.amount(), credit.timeMillis()))
                    == null) {
                unmatched.add(new UnmatchedCredit(
                        new Losses.Transfer(
                                credit.id(),
                                false,
                                credit.payee(),
                                Objects.requireNonNull(credit.currency()),
                                credit.amount(),
                                credit.timeMillis()),
                        Response.Transfer.UNKNOWN_PARTICIPANT));
            }
        }
        unmatched.addAll(executed.values());
        return unmatched;
    }

    @Override
    public void applyFindings(int peerShard, ByteReader findings) {
        PeerReport report = PeerReport.readFrom(findings);
        if (report.settings() != null && state.settings.recoverSettings(report.settings())) {
            context.broadcastMessage(new Message.SettingsSnapshot(state.settings.getSettings()));
        }
        reconcileFees(peerShard, report.sentFees());
        state.losses.setReconciling(peerShard, true);
        for (UnmatchedCredit credit : report.credits()) {
            state.losses.addCredit(
                    credit, state.sagas.findCurrentStep(credit.transfer().id()) != null);
        }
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
            } else {
                state.losses.addMissingAmount(currency, difference);
            }
        });
    }

    @Override
    public void applyCompletion() {
        state.settings.applyVersionJump();
    }

    @Override
    public void applyChannelReset(int peerShard) {
        state.losses.setReconciling(peerShard, false);
        if (isControlShard(context.getShard())) {
            context.sendMessage(peerShard, new Message.SettingsSnapshot(state.settings.getSettings()));
            state.getIssuancePools().forEach(pool -> pool.forgetShard(peerShard));
        } else if (isControlShard(peerShard)) {
            state.allowance.forgetPendingClaims();
        } else {
            completeCreditedSagas(peerShard);
            engine.repeatRequests(peerShard);
        }
    }

    /** The payee has the money, so the saga passed every earlier step, even if this shard has lost that. */
    private void completeCreditedSagas(int peerShard) {
        for (UnmatchedCredit credit : state.losses.listMissingDebits()) {
            Saga saga = context.getSharding().getShard(credit.transfer().payee()) == peerShard
                    ? state.sagas.findByKeyHash(credit.transfer().id().keyHash())
                    : null;
            if (saga != null && CreditStep.canReuseCredit(saga, credit, context.getTimeMillis())) {
                engine.skipToStep(saga, Step.Name.CREDIT);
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
