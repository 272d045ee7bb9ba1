package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferKind;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.List;
import java.util.stream.Collectors;

/** Checks that the final entries, transfers, accounts and audit agree with each other. */
final class LedgerChecker {
    private record Effect(long account, AccountEntry.Type type, long amount) {}

    private final FinalLedger ledger;

    LedgerChecker(FinalLedger ledger) {
        this.ledger = ledger;
    }

    void checkLedger(List<Response.Account> accounts, Response.Audit audit) {
        ledger.getAccounts().forEach(this::checkEntries);
        ledger.getTransfers().forEach(this::checkEffects);
        ledger.getTransfers().forEach(this::checkOriginalExists);
        RecallChecker.checkTotals(ledger.getTransfers());
        accounts.stream()
                .collect(Collectors.groupingBy(Response.Account::currency))
                .forEach((currency, members) -> checkTotals(currency, members, audit));
    }

    private void checkOriginalExists(Response.Transfer transfer) {
        if (transfer.refundOf() != null) {
            var _ = ledger.getTransfer(transfer.refundOf());
        }
    }

    private void checkEntries(long account) {
        AccountEntry previous = ledger.getEntry(account, 0);
        for (AccountEntry entry : ledger.getEntries(account)) {
            long balanceChange = switch (entry.type()) {
                case OPENING, DEPOSIT, CREDIT, RELEASE -> entry.amount();
                case WITHDRAWAL, HOLD -> -entry.amount();
                case SETTLE -> 0;
            };
            long heldChange = switch (entry.type()) {
                case HOLD -> entry.amount();
                case RELEASE, SETTLE -> -entry.amount();
                case OPENING, DEPOSIT, CREDIT, WITHDRAWAL -> 0;
            };
            Invariant.P9_ENTRY_ORDER.checkCondition(
                    entry.sequence() == previous.sequence() + 1 && entry.timeMillis() >= previous.timeMillis(),
                    "%s follows %s in account=%s",
                    entry,
                    previous,
                    account);
            boolean consistent = entry.balance() == previous.balance() + balanceChange
                    && entry.held() == previous.held() + heldChange;
            Invariant.P5_CONSERVATION.checkCondition(
                    consistent && entry.balance() >= 0 && entry.held() >= 0,
                    "%s follows %s in account=%s",
                    entry,
                    previous,
                    account);
            previous = entry;
        }
    }

    private void checkEffects(Response.Transfer transfer) {
        List<Effect> actual = ledger.getPostings(transfer.id()).stream()
                .map(posting -> new Effect(
                        posting.account(),
                        posting.entry().type(),
                        posting.entry().amount()))
                .toList();
        long heldAmount = actual.stream()
                .filter(effect -> effect.type() == AccountEntry.Type.HOLD)
                .mapToLong(Effect::amount)
                .findFirst()
                .orElse(0);
        List<Effect> expected = listExpectedEffects(transfer, heldAmount).stream()
                .filter(effect -> effect.amount() != 0)
                .toList();
        Invariant.P3_EFFECT_AT_MOST_ONCE.checkCondition(
                actual.size() == expected.size() && actual.containsAll(expected),
                "%s has the effects %s, expected %s",
                transfer,
                actual,
                expected);
    }

    /** A compensated transfer has captured nothing and paid no fee, so its amounts here are 0 except for the hold and release. */
    private static List<Effect> listExpectedEffects(Response.Transfer transfer, long heldAmount) {
        long settledAmount = transfer.capturedAmount() + transfer.fee();
        return switch (transfer.kind()) {
            case DEPOSIT -> List.of(new Effect(transfer.payee(), AccountEntry.Type.DEPOSIT, transfer.capturedAmount()));
            case FEE_SWEEP ->
                List.of(new Effect(transfer.payee(), AccountEntry.Type.CREDIT, transfer.capturedAmount()));
            case WITHDRAWAL ->
                List.of(new Effect(transfer.payer(), AccountEntry.Type.WITHDRAWAL, transfer.capturedAmount()));
            case TRANSFER, HOLD, REFUND, RECALL ->
                List.of(
                        new Effect(transfer.payer(), AccountEntry.Type.HOLD, heldAmount),
                        new Effect(transfer.payee(), AccountEntry.Type.CREDIT, transfer.capturedAmount()),
                        new Effect(transfer.payer(), AccountEntry.Type.RELEASE, heldAmount - settledAmount),
                        new Effect(transfer.payer(), AccountEntry.Type.SETTLE, settledAmount));
        };
    }

    private void checkTotals(String currency, List<Response.Account> accounts, Response.Audit audit) {
        long issued = accounts.stream()
                .flatMap(account -> ledger.getEntries(account.id()).stream())
                .mapToLong(LedgerChecker::getIssuedAmount)
                .sum();
        long fees = ledger.getTransfers().stream()
                .filter(transfer -> transfer.currency().equals(currency))
                .mapToLong(transfer ->
                        transfer.kind() == TransferKind.FEE_SWEEP ? -transfer.capturedAmount() : transfer.fee())
                .sum();
        long balances = accounts.stream().mapToLong(Response.Account::balance).sum();
        Response.Audit.Totals totals = audit.currencies().getOrDefault(currency, new Response.Audit.Totals(0, 0, 0));
        Invariant.P5_CONSERVATION.checkCondition(
                fees >= 0 && balances + fees == issued && totals.equals(new Response.Audit.Totals(issued, issued, 0)),
                "currency=%s has issued=%s, balances=%s, unswept fees=%s and the audit %s",
                currency,
                issued,
                balances,
                fees,
                totals);
    }

    private static long getIssuedAmount(AccountEntry entry) {
        return switch (entry.type()) {
            case OPENING, DEPOSIT -> entry.amount();
            case WITHDRAWAL -> -entry.amount();
            case HOLD, RELEASE, CREDIT, SETTLE -> 0;
        };
    }
}
