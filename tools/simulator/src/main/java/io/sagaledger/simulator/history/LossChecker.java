package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Losses;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks a ledger that has lost entries: nothing is credited twice, and the audit lists exactly the transfers that lost one side. */
final class LossChecker {
    private static final int LISTED_PER_SHARD = 2_000;
    private static final long MAX_LOG_TIME_LEAD_MILLIS = 250;

    private record Credit(long keyHash, long payee, long amount) {
        Credit(TransferId id, long payee, long amount) {
            this(id.keyHash(), payee, amount);
        }
    }

    private LossChecker() {}

    static void checkLosses(FinalLedgerReader.SiteLedger ledger, Response.Audit audit) {
        Set<Credit> credited = new HashSet<>();
        ledger.entriesByAccount()
                .forEach((account, entries) -> entries.stream()
                        .filter(entry -> entry.type() == AccountEntry.Type.CREDIT)
                        .forEach(entry -> Invariant.P3_EFFECT_AT_MOST_ONCE.checkCondition(
                                credited.add(new Credit(
                                        Objects.requireNonNull(entry.transferId()), account, entry.amount())),
                                "account=%s got a second credit %s",
                                account,
                                entry)));

        Map<Credit, Boolean> expected = new HashMap<>();
        for (Response.Transfer transfer : ledger.transfers()) {
            var credit = new Credit(transfer.id(), transfer.payee(), transfer.capturedAmount());
            if (transfer.kind() != TransferKind.DEPOSIT
                    && transfer.kind() != TransferKind.WITHDRAWAL
                    && credit.amount() > 0
                    && !credited.remove(credit)) {
                expected.put(credit, false);
            }
        }
        credited.forEach(credit -> expected.put(credit, true));

        Losses losses = audit.losses();
        // The others are duplicated fees, which checkListedAmounts checks.
        List<Losses.Transfer> transfers =
                losses.transfers().stream().filter(Losses.Transfer::hasPayee).toList();
        for (Losses.Transfer loss : transfers) {
            Invariant.P5_CONSERVATION.checkCondition(
                    loss.debitMissing()
                            || ledger.transfers().stream()
                                    .anyMatch(transfer ->
                                            transfer.id().equals(loss.id()) && transfer.payer() == loss.payer()),
                    "%s does not name the payer of its transfer",
                    loss);
        }
        Map<Credit, Boolean> listed = new HashMap<>();
        transfers.forEach(loss -> listed.put(new Credit(loss.id(), loss.payee(), loss.amount()), loss.debitMissing()));
        Invariant.P5_CONSERVATION.checkCondition(
                losses.count() == expected.size() + losses.transfers().size() - transfers.size()
                        && expected.entrySet().containsAll(listed.entrySet())
                        && listed.size() >= Math.min(expected.size(), LISTED_PER_SHARD),
                "the audit lists %s, expected %s",
                losses,
                expected);
        audit.currencies()
                .forEach((currency, totals) -> Invariant.P5_CONSERVATION.checkCondition(
                        totals.openHolds() == 0
                                && totals.issued() - totals.balances()
                                        == losses.missingAmounts().getOrDefault(currency, 0L),
                        "%s does not explain currency=%s with %s",
                        losses,
                        currency,
                        totals));
        if (losses.count() == losses.transfers().size()) {
            checkListedAmounts(losses);
        }
    }

    /** Detects a wrong amount without a transfer, which no ledger entry contradicts. */
    private static void checkListedAmounts(Losses losses) {
        Map<String, Long> differences = new HashMap<>(losses.missingAmounts());
        losses.transfers().forEach(loss -> differences.merge(loss.currency(), -loss.getMissingAmount(), Long::sum));
        Invariant.P5_CONSERVATION.checkCondition(
                differences.values().stream().allMatch(difference -> difference == 0),
                "the listed amounts of %s differ from its missingAmounts by %s",
                losses,
                differences);
    }

    /** Returns the transfers whose credit was lost and repeated: the payee's entry is later than a response that showed their completion. */
    static List<TransferId> listRepeatedCredits(
            FinalLedgerReader.SiteLedger ledger, Map<TransferId, Long> completionMillisById) {
        return ledger.entriesByAccount().values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.type() == AccountEntry.Type.CREDIT
                        && entry.timeMillis() - MAX_LOG_TIME_LEAD_MILLIS
                                > completionMillisById.getOrDefault(entry.transferId(), Long.MAX_VALUE))
                .map(entry -> Objects.requireNonNull(entry.transferId()))
                .toList();
    }
}
