package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Losses;

/** Executes a lost credit again: at most once per transfer, and only on the account that had received it. */
public record CreditRepeater(MachineState state, HistoryAppender history) {
    /** Runs on the payer's shard when its channels with {@code peerShard} are reset, which discards the unanswered requests. */
    void sendRequests(int peerShard) {
        if (state.context.getRules().sendsIrrevocableCredits()) {
            state.losses
                    .listByPeer(peerShard, known -> known.state() == Loss.State.REPEAT_PENDING)
                    .forEach(this::cancelDuplicateCredit);
            // This shard can lose these findings, and the peer then lets the next reconciliation start early enough.
            state
                    .losses
                    .listByPeer(
                            peerShard,
                            loss -> loss.isListed() && !loss.transfer().debitMissing())
                    .stream()
                    .mapToLong(loss -> loss.transfer().timeMillis())
                    .min()
                    .ifPresent(millis -> state.context.sendMessage(peerShard, new Message.MissingCredits(millis)));
        }
        for (Loss loss : state.losses.listByPeer(peerShard, known -> known.state() == Loss.State.REPEAT_SENT)) {
            state.losses.putLoss(loss.withState(Loss.State.OPEN, 0));
        }
        for (Loss loss : state.losses.listByPeer(peerShard, known -> known.state() == Loss.State.REPEAT_PENDING)) {
            state.losses.putLoss(loss.withState(Loss.State.REPEAT_SENT, 0));
            state.context.sendMessage(peerShard, new Message.RepeatCredit(loss.transfer()));
        }
    }

    /**
     * A recovery can keep an uncommitted entry that settled a payment, and lose the epoch that settled it too. The payee then has the credit of
     * that epoch, under another id or with other terms.
     */
    private void cancelDuplicateCredit(Loss pending) {
        Losses.Transfer settled = pending.transfer();
        for (Loss debit : state.losses.listByKeyHash(settled.id().keyHash())) {
            Losses.Transfer credited = debit.transfer();
            if (!credited.debitMissing()) {
                continue;
            }
            if (credited.id().equals(settled.id())) {
                // The operator resolves both sides.
                state.losses.putLoss(pending.withState(Loss.State.OPEN, 0));
                return;
            }
            if (debit.state() == Loss.State.OPEN
                    && credited.payee() == settled.payee()
                    && credited.amount() == settled.amount()
                    && credited.currency().equals(settled.currency())) {
                state.losses.putLoss(
                        debit.withState(Loss.State.RETRIED, settled.id().sequence()));
                state.losses.putLoss(pending.withState(Loss.State.REPEATED, credited.timeMillis()));
                return;
            }
        }
    }

    /** Runs on the payee's shard. */
    public void applyRequest(Losses.Transfer credit) {
        Account payee = state.ledger.findAccount(credit.payee());
        long creditMillis = Message.RepeatResult.REFUSED;
        if (payee != null
                && payee.getParticipantId() == credit.payeeParticipantId()
                && payee.checkCredit(CurrencyCodes.toNumber(credit.currency())) == null
                && payee.hasBalanceCapacity(credit.amount())
                && state.losses.isOriginalAccount(
                        credit.payee(), state.ledger.findAccountIndex(credit.payee()), credit.timeMillis())) {
            payee.creditFunds(credit.amount());
            history.appendEntry(payee, AccountEntry.Type.CREDIT, credit.amount(), credit.id());
            creditMillis = state.context.getTimeMillis();
        }
        state.context.sendMessage(credit.id().shard(), new Message.RepeatResult(credit.id(), creditMillis));
    }

    public void applyResult(Message.RepeatResult result) {
        Loss loss = state.losses.findLoss(result.id(), false);
        if (loss == null || loss.state() != Loss.State.REPEAT_SENT) {
            throw new IllegalStateException("%s answers no request, because loss=%s".formatted(result, loss));
        }
        state.losses.putLoss(loss.withState(
                result.creditMillis() == Message.RepeatResult.REFUSED ? Loss.State.OPEN : Loss.State.REPEATED,
                result.creditMillis()));
    }
}
