package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.context.MachineContext;
import io.sagaledger.engine.group.OpenGroup;
import io.sagaledger.engine.saga.PartyFilter;
import io.sagaledger.engine.saga.Saga;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.NetDebitCap;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.RetryLeg;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.replica.machine.ChannelReconciler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the sagas that may have passed their pivot in lost entries. Nothing may end them before their peers have reported. */
record UnreconciledSagas(MachineState state, long generation) {
    /** See {@link ChannelReconciler#needsFindings}. */
    boolean needsFindings(Request write, IntPredicate isUnreconciled) {
        return switch (write) {
            case FencedWrite fenced -> needsFindings(fenced.write(), isUnreconciled);
            case ExecuteMessage message when message.write() != null -> needsFindings(message.write(), isUnreconciled);
            // Any shard can have the holder of a lost claim, or the surviving credit that contradicts a rejection.
            case ClaimTransaction _, ResolveClaim _, StoreMessageOutcome _, ExecuteMessage _ ->
                !state.awaitedPeers.isEmpty();
            case CreateTransfer transfer when !state.awaitedPeers.isEmpty() && involvesAnyShard(transfer) -> true;
            // It can retry a missing debit, and a lost refund is missing from the total of its original.
            case Request.Payment payment ->
                isUnreconciled.test(getShard(payment.payee())) || awaitsAllowance(payment.account(), payment.payee());
            case RetryLeg retry -> isUnreconciled.test(getShard(retry.leg().payee()));
            case CreateTransferGroup group ->
                OpenGroup.listShards(group.legs(), state.context.getSharding()).stream()
                                .anyMatch(isUnreconciled)
                        || group.legs().stream().anyMatch(leg -> awaitsAllowance(leg.payer(), leg.payee()));
            case SubmitVerdict _, DeclineOfflinePayee _, AcceptHold _, RejectHold _, VoidHold _ ->
                dependsOn(state.sagas.findById(((Request.ForTransfer) write).id()), isUnreconciled);
            case UpdateAccount update
            when update.status() != null && update.status() != AccountStatus.OPEN ->
                listUndecidedSagas(update.account()).stream()
                        .anyMatch(saga ->
                                dependsOn(saga, isUnreconciled.and(peer -> !state.awaitedPeers.containsPeer(peer))));
            case ReleaseHolds release -> hasDependentHold(release.participant(), isUnreconciled);
            default -> false;
        };
    }

    /** A shard uses no allowance of a cap while it awaits a peer, so such a payment would only hold its money and expire. */
    private boolean awaitsAllowance(long payerId, long payeeId) {
        Account payer = state.awaitedPeers.isEmpty() ? null : state.ledger.findAccount(payerId);
        if (payer == null
                || !state.caps.allowances.isCapped(
                        NetDebitCap.toId(payer.getParticipantId(), payer.getCurrencyNumber()))) {
            return false;
        }
        Account payee = state.ledger.findAccount(payeeId);
        return payee == null || payee.getParticipantId() != payer.getParticipantId();
    }

    /** Its claim waits for all peers, and an earlier attempt can have resolved its alias to an account of any shard. */
    private static boolean involvesAnyShard(CreateTransfer transfer) {
        return transfer.attributes().hasTransactionId() || transfer.resolvedAliases() != null;
    }

    /** See {@link ChannelReconciler#findFirstDependentDeadlines}. */
    long[] findFirstDeadlines() {
        long[] deadlines = new long[state.context.getSharding().getGroupCount()];
        Arrays.fill(deadlines, ChannelReconciler.END_OF_TIME);
        for (int slot = 1; slot < state.sagas.getSlotLimit(); slot++) {
            Saga saga = state.sagas.findBySlot(slot);
            if (saga != null && saga.isBeforePivot()) {
                streamPeers(saga)
                        .forEach(peer -> deadlines[peer] = Math.min(deadlines[peer], saga.getDeadlineMillis()));
            }
        }
        return deadlines;
    }

    /** Returns the sagas that a freeze of {@code payer} ends. */
    private List<@Nullable Saga> listUndecidedSagas(long payer) {
        List<@Nullable Saga> sagas = new ArrayList<>();
        state.sagas.forEachApprovingSaga(payer, sagas::add);
        state.groups.listUndecidedBranchesOf(payer).stream()
                .flatMap(branch -> branch.listStatuses().stream())
                .forEach(status -> sagas.add(state.sagas.findById(status.id())));
        return sagas;
    }

    private boolean hasDependentHold(String participantName, IntPredicate isUnreconciled) {
        Settings.Participant participant =
                state.settings.getSettings().participants().get(participantName);
        boolean[] found = {false};
        if (participant != null) {
            var filter = new PartyFilter(PartyFilter.ANY, participant.id(), false);
            var _ = state.sagas.scanHolds(1, filter, Long.MAX_VALUE, slot -> {
                found[0] = dependsOn(state.sagas.loadSaga(slot), isUnreconciled);
                return !found[0];
            });
        }
        return found[0];
    }

    boolean dependsOn(@Nullable Saga saga, IntPredicate isUnreconciled) {
        return saga != null && streamPeers(saga).anyMatch(isUnreconciled);
    }

    boolean precedesGeneration(TransferId id) {
        return id.sequence() <= generation * MachineContext.SEQUENCES_PER_MILLISECOND;
    }

    /** Returns the shards that can know more of {@code saga} than this one. */
    private IntStream streamPeers(Saga saga) {
        if (!precedesGeneration(saga.getId())) {
            return IntStream.empty();
        }
        return saga.getDefinition().isLeg() ? streamLegPeers(saga) : IntStream.of(getShard(saga.getPayee()));
    }

    /** A coordinator that defers no abort acts on the end of any leg, and any account shard can know its commit. */
    private IntStream streamLegPeers(Saga leg) {
        if (!state.context.getRules().defersAborts()) {
            return IntStream.range(0, state.context.getSharding().shardCount());
        }
        TransferId groupId =
                Objects.requireNonNull(leg.getDetails().attributes().group()).groupId();
        OpenGroup group = groupId.shard() == state.context.getShard() ? state.groups.findGroup(groupId) : null;
        return group == null
                ? IntStream.of(groupId.shard(), getShard(leg.getPayee()))
                : OpenGroup.listShards(group.legs(), state.context.getSharding()).stream();
    }

    private int getShard(long account) {
        return state.context.getSharding().getShard(account);
    }
}
