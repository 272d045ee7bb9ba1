package io.sagaledger.simulator.history;

import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/** Checks that a confirmed read or a decline reflects everything that any response or notice had revealed before its request started. */
record ReadOrderChecker(FinalLedger ledger, Versions versions, WriteIndex writes, SettingsChecker settings) {
    void checkRead(Operation read) {
        for (Versions.Version version : versions.listCurrentVersions(read)) {
            Versions.Observation latest = versions.findLatest(version.subject(), read.getStartTime());
            Invariant.P6_CONFIRMED_READ.checkCondition(
                    latest == null || latest.number() <= version.number(),
                    "%s shows %s after %s",
                    read,
                    version,
                    latest);
        }
    }

    /** A decline writes no entry, so it may precede or follow each entry that has its log time. */
    void checkDecline(Response.Transfer transfer) {
        if (transfer.reason() != Reason.INSUFFICIENT_FUNDS) {
            return;
        }
        long requiredBalance = transfer.amount() + Collections.max(settings.listFees(transfer, transfer.amount()));
        long declineMillis = transfer.steps().getLast().timeMillis();
        List<AccountEntry> entries = ledger.getEntries(transfer.payer());
        Versions.Observation latest = versions.findLatest(transfer.payer(), writes.getStartTime(transfer));
        long earlierCount = entries.stream()
                .filter(entry -> entry.timeMillis() < declineMillis)
                .count();
        Invariant.P6_CONFIRMED_READ.checkCondition(
                LongStream.rangeClosed(Math.max(earlierCount, latest == null ? 0 : latest.number()), entries.size())
                        .mapToObj(sequence -> ledger.getEntry(transfer.payer(), sequence))
                        .anyMatch(entry -> entry.timeMillis() <= declineMillis && entry.balance() < requiredBalance),
                "%s was declined although its payer had requiredBalance=%s after %s",
                transfer,
                requiredBalance,
                latest);
    }
}
