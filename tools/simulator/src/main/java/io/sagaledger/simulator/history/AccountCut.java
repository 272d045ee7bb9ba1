package io.sagaledger.simulator.history;

import static java.util.Objects.requireNonNull;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Relates the accounts of a multi-account read to the steps of the transfers between them. */
final class AccountCut {
    private final FinalLedger ledger;
    private final Map<Long, Response.Account> accountsById = new TreeMap<>();

    AccountCut(FinalLedger ledger, Response.Accounts response) {
        this.ledger = ledger;
        response.accounts().forEach(account -> accountsById.put(account.id(), account));
    }

    Collection<Response.Account> getAccounts() {
        return accountsById.values();
    }

    /** Returns the transfers that complete at some time and whose payer and payee were both read. */
    List<Response.Transfer> listInternalTransfers() {
        return ledger.getTransfers().stream()
                .filter(transfer -> transfer.state() == TransferState.COMPLETED
                        && accountsById.containsKey(transfer.payer())
                        && accountsById.containsKey(transfer.payee()))
                .toList();
    }

    /** Returns the amount that {@code payer} holds at the cut and eventually pays to accounts that were not read. */
    long sumUnsettledExternalAmounts(long payer) {
        return ledger.getTransfers().stream()
                .filter(transfer -> transfer.state() == TransferState.COMPLETED
                        && transfer.kind() != TransferKind.WITHDRAWAL
                        && !GroupChecker.isLeg(transfer)
                        && transfer.payer() == payer
                        && !accountsById.containsKey(transfer.payee()))
                .filter(transfer -> includesStep(transfer, AccountEntry.Type.HOLD)
                        && !includesStep(transfer, AccountEntry.Type.SETTLE))
                .mapToLong(Response.Transfer::capturedAmount)
                .sum();
    }

    boolean includesStep(Response.Transfer transfer, AccountEntry.Type type) {
        long account = type == AccountEntry.Type.CREDIT ? transfer.payee() : transfer.payer();
        return ledger.getSequence(transfer.id(), type)
                <= requireNonNull(accountsById.get(account)).sequence();
    }
}
