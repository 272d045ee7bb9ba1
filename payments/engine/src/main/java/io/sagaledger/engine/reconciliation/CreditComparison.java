package io.sagaledger.engine.reconciliation;

import io.sagaledger.engine.history.CreditWindow;
import io.sagaledger.engine.history.TransferRecord;
import io.sagaledger.engine.history.TransferRecords;
import io.sagaledger.engine.table.Loss;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Step;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the credits that a payee's shard has executed with the completed transfers of the payer's shard. Runs off the apply thread. */
final class CreditComparison {
    /** Identifies a credit on both shards. The id cannot, because a retry that completes a forgotten transfer gets a new one. */
    private record CreditKey(long keyHash, long payee, long amount, long timeMillis) {}

    private CreditComparison() {}

    /** Returns the credits of the window {@code settled} that only one of the shards has. */
    static List<Loss> findUnmatchedCredits(PeerReport report, CreditWindow settled, HistoryReader history) {
        Map<CreditKey, Loss> executed = new LinkedHashMap<>();
        for (Loss credit : report.credits()) {
            Losses.Transfer transfer = credit.transfer();
            if (transfer.timeMillis() < settled.getEndMillis()) {
                executed.put(
                        new CreditKey(
                                transfer.id().keyHash(), transfer.payee(), transfer.amount(), transfer.timeMillis()),
                        credit);
            }
        }
        List<Loss> unmatched = new ArrayList<>();
        for (CreditWindow.Credit credit : settled.getCredits()) {
            if (executed.remove(
                            new CreditKey(credit.id().keyHash(), credit.payee(), credit.amount(), credit.timeMillis()))
                    == null) {
                unmatched.add(createMissingCredit(Objects.requireNonNull(credit.transfer())));
            }
        }
        for (Loss credit : executed.values()) {
            // A repeated credit has the id of its completed transfer, and a later time.
            TransferRecord transfer = TransferRecords.findById(
                    history, credit.transfer().id(), credit.stateValue() - CreditWindow.TIME_MARGIN_MILLIS);
            unmatched.add(
                    transfer == null || !hasTerms(transfer, credit.transfer())
                            ? new Loss(
                                    credit.transfer(),
                                    Loss.State.OPEN,
                                    report.groupNumbersByCreditId()
                                            .getOrDefault(credit.transfer().id(), 0L),
                                    0)
                            : createMissingCredit(transfer)
                                    .withState(
                                            Loss.State.REPEATED,
                                            credit.transfer().timeMillis()));
        }
        return unmatched;
    }

    /** A lost epoch can have completed the same id with other terms, as by another capture of a hold. */
    private static boolean hasTerms(TransferRecord transfer, Losses.Transfer credit) {
        return transfer.getReason() == null
                && transfer.getPayee() == credit.payee()
                && transfer.getCapturedAmount() == credit.amount();
    }

    private static Loss createMissingCredit(TransferRecord transfer) {
        return new Loss(
                new Losses.Transfer(
                        transfer.getId(),
                        false,
                        transfer.getPayee(),
                        transfer.getCurrency(),
                        transfer.getCapturedAmount(),
                        Objects.requireNonNull(transfer.findStep(Step.Name.CREDIT))
                                .timeMillis(),
                        transfer.getPayer(),
                        transfer.getPayerParticipantId(),
                        transfer.getPayeeParticipantId()),
                Loss.State.REPEAT_PENDING);
    }
}
