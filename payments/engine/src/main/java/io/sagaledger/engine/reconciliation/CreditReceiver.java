package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.HistoryAppender;
import io.sagaledger.engine.message.Credit;
import io.sagaledger.engine.message.Message;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.ledger.Account;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import org.jspecify.annotations.Nullable;

/** Applies irrevocable credits on the payee's shard. Only a forced recovery can leave one without its attested account, and it is then a loss. */
public record CreditReceiver(MachineState state, HistoryAppender history) {
    public void applyCredit(int sourceShard, Credit credit) {
        TransferId id = credit.getId(sourceShard);
        state.watermarks.recordReceivedCredit(sourceShard, id.sequence(), credit.getSettlementMillis());
        Account payee = state.ledger.findAccount(credit.getPayee());
        if (payee == null || !acceptsCredit(payee, credit)) {
            refuseCredit(sourceShard, credit);
            return;
        }
        payee.creditFunds(credit.getAmount());
        history.appendCredit(payee, credit.getAmount(), id, credit.getSettlementMillis());
    }

    public static boolean acceptsCredit(@Nullable Account payee, Credit credit) {
        return payee != null
                && payee.getParticipantId() == credit.getPayeeParticipantId()
                && payee.checkCredit(credit.getCurrencyNumber()) == null
                && payee.hasBalanceCapacity(credit.getAmount());
    }

    /** The payer's shard keeps the losses of its transfers. */
    private void refuseCredit(int sourceShard, Credit credit) {
        state.watermarks.recordRepair(credit.getSettlementMillis());
        state.context.sendMessage(
                sourceShard,
                new Message.RefusedCredit(new Losses.Transfer(
                        credit.getId(sourceShard),
                        false,
                        credit.getPayee(),
                        CurrencyCodes.toCode(credit.getCurrencyNumber()),
                        credit.getAmount(),
                        credit.getSettlementMillis(),
                        credit.getPayer(),
                        Response.Transfer.UNKNOWN_PARTICIPANT,
                        credit.getPayeeParticipantId())));
    }

    /** Runs on the payer's shard. */
    public void applyRefusal(Losses.Transfer credit) {
        state.losses.putLoss(new Loss(
                new Losses.Transfer(
                        credit.id(),
                        false,
                        credit.payee(),
                        credit.currency(),
                        credit.amount(),
                        credit.timeMillis(),
                        credit.payer(),
                        state.ledger.getAccount(credit.payer()).getParticipantId(),
                        credit.payeeParticipantId()),
                Loss.State.OPEN));
    }
}
